a> CREATE TABLE t (id serial PRIMARY KEY, name varchar(5) NOT NULL UNIQUE, n int DEFAULT 7 CHECK (n >= 0), tag text)
a> CREATE INDEX by_tag ON t (tag, n)

# Defaults and constraints. A failed statement leaves nothing.
a> INSERT INTO t (name) VALUES ('a'), ('b') RETURNING id, n; SELECT currval('t_id_seq'), lastval()
1|7
2|7
2|2
b> INSERT INTO t VALUES (DEFAULT, 'c', (SELECT max(n) + 1 FROM t), 'x') RETURNING *
3|c|8|x
a> INSERT INTO t VALUES (10, 'd'), (11, 'a')
ERROR 23505
a> INSERT INTO t VALUES (10, 'd'), (10, 'e')
ERROR 23505
a> INSERT INTO t VALUES (10, NULL)
ERROR 23502
a> INSERT INTO t VALUES (10, 'too long')
ERROR 22001
a> UPDATE t SET n = n - 8
ERROR 23514
a> INSERT INTO t (name) VALUES ('d', 1)
ERROR 42601
a> SELECT count(*), sum(n) FROM t
3|22

# Indexes follow every change, and point statements use them.
a> UPDATE t SET name = CASE name WHEN 'a' THEN 'b' ELSE 'a' END, tag = 'x' WHERE id IN (1, 2)
a> UPDATE t SET id = id + 100 WHERE name = 'a' RETURNING id
102
a> SELECT id FROM t WHERE name = 'a'; SELECT id FROM t WHERE tag = 'x' ORDER BY n DESC, id DESC LIMIT 2; SELECT id FROM t WHERE id = 2
102
3
102
a> EXPLAIN SELECT id FROM t WHERE tag = 'x' AND n > 7; EXPLAIN UPDATE t SET n = 1 WHERE id = 1 AND tag = 'x'
Lookup on t using by_tag: by prefix, index only
UPDATE on t
Lookup on t using t_pkey: by key, then filter
a> UPDATE t SET n = NULL WHERE id = 1; SELECT id FROM t WHERE tag = 'x' AND n > 7; SELECT id FROM t WHERE tag = NULL
3
a> DELETE FROM t WHERE name = 'c'; INSERT INTO t VALUES (3, 'c') RETURNING tag
NULL

# ON CONFLICT, by key and by unique index.
a> INSERT INTO t VALUES (3, 'z'), (4, 'c'), (5, 'e'), (6, 'e') ON CONFLICT DO NOTHING RETURNING id
5
a> INSERT INTO t AS old VALUES (7, 'e', 2), (8, 'f', 2) ON CONFLICT (name) DO UPDATE SET n = old.n + excluded.n RETURNING id, n
5|9
8|2
a> INSERT INTO t VALUES (8, 'g') ON CONFLICT ON CONSTRAINT t_pkey DO UPDATE SET name = excluded.name WHERE t.n > 2
AFFECTS 0
a> INSERT INTO t VALUES (8, 'g'), (8, 'h') ON CONFLICT (id) DO UPDATE SET name = excluded.name
ERROR 21000
a> INSERT INTO t VALUES (9, 'e') ON CONFLICT (id) DO NOTHING
ERROR 23505
a> INSERT INTO t VALUES (9, 'i') ON CONFLICT (n) DO NOTHING
ERROR 42P10

# One-row writes at the owner behave alike.
a> CREATE TABLE counters (hub text, day date, n bigint NOT NULL CHECK (n < 3), PRIMARY KEY (hub, day))
a> INSERT INTO counters VALUES ('x', '2027-01-01', 1) ON CONFLICT (day, hub) DO UPDATE SET n = counters.n + 1 RETURNING n
1
b> INSERT INTO counters VALUES ('x', '2027-01-01', 1) ON CONFLICT (day, hub) DO UPDATE SET n = counters.n + 1 RETURNING n
2
a> UPDATE counters SET n = n + 1 WHERE hub = 'x' AND day = '2027-01-01'
ERROR 23514
a> EXPLAIN DELETE FROM counters WHERE hub = 'x' AND day = '2027-01-01'
DELETE on counters (outside a transaction: one request to the row's owner)
Lookup on counters using counters_pkey: by key
a> EXPLAIN DELETE FROM counters WHERE hub = 'x' AND day = '2027-01-01' RETURNING repeat(hub, 9)
DELETE on counters
Lookup on counters using counters_pkey: by key
a> INSERT INTO counters VALUES (NULL, '2027-01-01', 1)
ERROR 23502
a> INSERT INTO counters SELECT 'x', '2027-01-02', 0; INSERT INTO counters VALUES ('y', '2027-01-01', 0)
a> SELECT hub, day FROM counters WHERE (hub, day) > ('x', '2027-01-01') ORDER BY hub, day LIMIT 5
x|2027-01-02
y|2027-01-01
a> DELETE FROM counters WHERE (hub, day) IN (('y', '2027-01-01'), ('z', '2027-01-01'))
AFFECTS 1

# Joins and subqueries in writes. A row that is reached twice is written once.
a> CREATE TABLE log (id int, delta int); INSERT INTO log VALUES (3, 1), (3, 1), (5, 10)
a> UPDATE t SET n = n + delta FROM log WHERE log.id = t.id
AFFECTS 2
a> UPDATE t SET tag = (SELECT sum(delta) FROM log WHERE log.id = t.id) WHERE id = 3 RETURNING n, tag
8|2
a> WITH big AS (SELECT id FROM log WHERE delta > 5) DELETE FROM t USING big WHERE t.id = big.id RETURNING t.n, big.id
19|5
a> INSERT INTO log SELECT * FROM log; UPDATE log SET delta = 0 WHERE id = 3
AFFECTS 4
a> DELETE FROM log WHERE NOT EXISTS (SELECT FROM t WHERE t.id = log.id); SELECT * FROM log LIMIT 1
3|0

# Identity columns and sequences.
a> CREATE TABLE i (id bigint GENERATED ALWAYS AS IDENTITY (START WITH 10 INCREMENT BY 1 SEQUENCE NAME public.numbers) PRIMARY KEY, v int)
a> INSERT INTO i DEFAULT VALUES RETURNING id; INSERT INTO i (v) SELECT n FROM generate_series(1, 3000) n; SELECT max(id) FROM i
10
3010
a> INSERT INTO i VALUES (1, 1)
ERROR 428C9
a> INSERT INTO i OVERRIDING SYSTEM VALUE VALUES (1, 1)
a> SELECT currval('numbers')
3010
a> CREATE SEQUENCE down INCREMENT BY -2 MINVALUE -5; SELECT nextval('down'), CASE WHEN false THEN nextval('down') END
-1|NULL
b> BEGIN; SELECT nextval('down'::regclass); ROLLBACK; SELECT nextval('down')
-3
-5
b> SELECT nextval('down')
ERROR 2200H
b> SELECT setval('down', -1, false), nextval('down'); ALTER SEQUENCE down RESTART WITH -4; SELECT nextval('down')
-1|-1
-4
a> SELECT setval(pg_get_serial_sequence('t', 'id'), max(id)) FROM t; INSERT INTO t (name) VALUES ('next') RETURNING id
102
103

# Limits.
a> CREATE TABLE big (k text PRIMARY KEY, v text)
a> INSERT INTO big VALUES (repeat('k', 5000))
ERROR 54000
a> INSERT INTO big VALUES ('k', repeat('v', 17000000))
ERROR 54000
a> INSERT INTO big VALUES ('k', repeat('v', 9000000)); SELECT length(v) FROM big WHERE k = 'k'
9000000
a> UPDATE big SET v = v || v WHERE k = 'k'
ERROR 54000
