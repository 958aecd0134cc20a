# Definitions belong to their transaction.
a> BEGIN; CREATE TABLE t (id int, name text); INSERT INTO t VALUES (1, 'a'), (2, 'a'), (2, NULL); SELECT count(*) FROM t
3
b> SELECT * FROM t
ERROR 42P01
a> SAVEPOINT s; DROP TABLE t; CREATE TABLE other (id int); ROLLBACK TO s; COMMIT
b> SELECT count(*) FROM t; SELECT count(DISTINCT table_name) FROM leasegrid.tablets
3
2
b> BEGIN; TRUNCATE t; ALTER TABLE t RENAME TO gone; ROLLBACK; SELECT count(*) FROM t
3
b> CREATE TABLE t (id int)
ERROR 42P07
b> CREATE TABLE IF NOT EXISTS t (id int); DROP TABLE IF EXISTS other

# Constraints are checked against the rows that are there.
a> ALTER TABLE t ADD PRIMARY KEY (id)
ERROR 23505
a> ALTER TABLE t ALTER name SET NOT NULL
ERROR 23502
a> ALTER TABLE t ADD CHECK (id < 2)
ERROR 23514
a> CREATE UNIQUE INDEX ON t (name)
ERROR 23505
a> ALTER TABLE t ADD COLUMN required int NOT NULL
ERROR 23502
a> CREATE INDEX by_name ON t (name); DELETE FROM t WHERE name IS NULL; ALTER TABLE t ADD PRIMARY KEY (id), ADD CHECK (name <> '''''')
b> SELECT * FROM t WHERE name = 'a'; SELECT name FROM t WHERE id = 2
1|a
2|a
a
b> INSERT INTO t VALUES (3, '''''')
ERROR 23514

# Columns come, change and go.
a> ALTER TABLE t ADD COLUMN n int NOT NULL DEFAULT 5, ADD COLUMN number serial
a> ALTER TABLE t RENAME name TO label
a> ALTER TABLE t ALTER n TYPE numeric(5, 1) USING n / 2.0, ALTER n SET DEFAULT 0
b> INSERT INTO t VALUES (3, 'c'); SELECT * FROM t
1|a|2.5|1
2|a|2.5|2
3|c|0.0|3
b> UPDATE t SET label = '''''' WHERE id = 1
ERROR 23514
a> ALTER TABLE t DROP COLUMN label, DROP COLUMN number, ADD COLUMN label text
b> SELECT * FROM t WHERE id = 1; SELECT count(*) FROM pg_class WHERE relname IN ('by_name', 't_number_seq')
1|2.5|NULL
0
a> ALTER TABLE t DROP CONSTRAINT t_pkey; INSERT INTO t VALUES (1); SELECT count(*) FROM t WHERE id = 1
2
a> DELETE FROM t WHERE n = 0; ALTER TABLE t ADD CONSTRAINT key PRIMARY KEY (id)

# A change waits for a row's holder. A writer that queued behind it is planned again, and keeps the new index.
a> BEGIN; UPDATE t SET label = 'first' WHERE id = 1
b> BEGIN; SAVEPOINT stays_in_line; CREATE UNIQUE INDEX by_label ON t (label); COMMIT
WAITS
c> UPDATE t SET label = 'second' WHERE id = 2
WAITS
a> COMMIT
b resumes
c resumes
d> SELECT id FROM t WHERE label IN ('first', 'second')
1
2

# So does one inside a transaction that has done other work.
a> CREATE TABLE copy AS SELECT id, label FROM t
AFFECTS 2
c> BEGIN; DELETE FROM copy WHERE id = 1
a> BEGIN; TRUNCATE t; INSERT INTO t VALUES (9, 1, 'only')
c> UPDATE t SET n = 2 WHERE id = 9 RETURNING label
WAITS
a> COMMIT
c resumes
only
c> COMMIT; SELECT * FROM copy
2|second

# Views keep their meaning, and what they read.
a> CREATE VIEW v (key) AS SELECT * FROM t; CREATE VIEW w AS SELECT key + 1 AS next FROM v; ALTER TABLE t ADD COLUMN extra int
b> SELECT * FROM v, w
9|2.0|only|10
a> CREATE OR REPLACE VIEW w AS SELECT key + 2 AS next FROM v
b> SELECT * FROM v, w
9|2.0|only|11
a> CREATE OR REPLACE VIEW w AS SELECT next FROM w
ERROR 0A000
a> ALTER TABLE t DROP COLUMN n
ERROR 2BP01
a> DROP TABLE t
ERROR 2BP01
a> DROP TABLE v
ERROR 42809
a> DELETE FROM v
ERROR 0A000
a> DROP TABLE t, copy CASCADE
b> SELECT * FROM w
ERROR 42P01

# A view that is replaced keeps the scales that a table or a cast gave it.
a> CREATE TABLE fares (low numeric(10,1), high numeric(10,2)); CREATE VIEW fare AS SELECT low AS plain, low * 1.5 AS worked FROM fares
a> CREATE OR REPLACE VIEW fare AS SELECT high AS plain, low * 1.5 AS worked FROM fares
ERROR 42P16
a> CREATE OR REPLACE VIEW fare AS SELECT low * 2 AS plain, low * 1.5 AS worked FROM fares
ERROR 42P16
a> CREATE OR REPLACE VIEW fare AS SELECT low AS plain, (low * 1.5)::numeric(10,3) AS worked FROM fares
ERROR 42P16
a> CREATE OR REPLACE VIEW fare AS SELECT low AS plain, worked FROM (SELECT low, high * 1.25 AS worked FROM fares) inside

# A table's or a view's name is a type, but not for a column.
a> SELECT NULL::fares
NULL
a> SELECT '{}'::public.fare[]
{}
a> CREATE TABLE trips (paid fares)
ERROR 0A000
a> ALTER TABLE fares ALTER high TYPE fare
ERROR 0A000
a> SELECT NULL::tariffs
ERROR 42704
a> DROP TABLE fares CASCADE

# Mistakes in a definition.
a> CREATE TABLE bad (a int, a int)
ERROR 42701
a> CREATE TABLE bad (a int PRIMARY KEY, b int PRIMARY KEY)
ERROR 42P16
a> CREATE TABLE bad (a int DEFAULT 'x'::text)
ERROR 42804
a> CREATE TABLE bad (a int CHECK (b > 0))
ERROR 42703
a> CREATE TABLE bad (a int) WITH (colour = 1)
ERROR 22023
a> CREATE TABLE elsewhere.bad (a int)
ERROR 3F000

# REINDEX keeps what indexes refuse and find, with the transaction's own writes, and can be rolled back.
a> CREATE TABLE bins (id int PRIMARY KEY, code text UNIQUE, hub int); CREATE INDEX ON bins (hub)
a> INSERT INTO bins VALUES (1, 'one', 7), (2, 'two', 7)
b> SELECT id FROM bins WHERE hub = 7 ORDER BY id
1
2
a> BEGIN; DELETE FROM bins WHERE id = 1; REINDEX TABLE bins; INSERT INTO bins VALUES (3, 'one', 7); COMMIT
a> BEGIN; DELETE FROM bins; REINDEX TABLE bins; ROLLBACK
b> SELECT id FROM bins WHERE hub = 7 ORDER BY id
2
3
b> INSERT INTO bins VALUES (4, 'two', 0)
ERROR 23505
b> REINDEX INDEX bins_code_key
ERROR 0A000
