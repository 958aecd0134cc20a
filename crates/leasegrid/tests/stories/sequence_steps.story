# A new increment counts from the last value, wherever that came from.
a> CREATE SEQUENCE s; SELECT max(nextval('s')) FROM generate_series(1, 100)
100
a> ALTER SEQUENCE s INCREMENT 50
b> SELECT nextval('s')
150
a> ALTER SEQUENCE s INCREMENT 7; ALTER SEQUENCE s INCREMENT 1
b> SELECT nextval('s'), setval('s', 200)
151|200
a> ALTER SEQUENCE s INCREMENT 50
b> SELECT nextval('s'), setval('s', 300, false)
250|300
a> ALTER SEQUENCE s INCREMENT 1
b> SELECT nextval('s')
300
a> ALTER SEQUENCE s INCREMENT -1; SELECT nextval('s')
299

# Callers wait for such a change, and one that is undone leaves no trace.
a> BEGIN; ALTER SEQUENCE s INCREMENT 10
b> SELECT nextval('s')
WAITS
a> ROLLBACK
b resumes
298

# Limits must hold the present value, and a wider one goes on from the last value that was given.
a> ALTER SEQUENCE s MINVALUE 1000 START 1000
ERROR 22023
a> CREATE SEQUENCE short MAXVALUE 2; SELECT nextval('short'), nextval('short')
1|2
a> SELECT nextval('short')
ERROR 2200H
a> SELECT nextval('short')
ERROR 2200H
a> ALTER SEQUENCE short MAXVALUE 9; SELECT nextval('short')
3

# The largest bigint is given out, once.
a> CREATE SEQUENCE edge START 9223372036854775806; SELECT nextval('edge') FROM generate_series(1, 2)
9223372036854775806
9223372036854775807
b> SELECT nextval('edge')
ERROR 2200H
b> SELECT setval('edge', 9223372036854775807, false), nextval('edge'), setval('edge', 9223372036854775807)
9223372036854775807|9223372036854775807|9223372036854775807
a> SELECT nextval('edge')
ERROR 2200H

# A session with cached values waits for a restart too, and keeps them if that is undone.
a> CREATE SEQUENCE cached CACHE 10
b> SELECT nextval('cached')
1
a> BEGIN; ALTER SEQUENCE cached RESTART
b> SELECT nextval('cached')
WAITS
a> ROLLBACK
b resumes
2
a> BEGIN; ALTER SEQUENCE cached RESTART WITH 3
b> SELECT nextval('cached')
WAITS
a> COMMIT
b resumes
3
a> SELECT nextval('cached')
13

# Each row returns its own current value.
a> CREATE TABLE seats (id serial PRIMARY KEY, row int)
a> INSERT INTO seats (row) VALUES (1), (2) RETURNING id, currval('seats_id_seq'), lastval()
1|1|1
2|2|2
a> INSERT INTO seats (row) SELECT generate_series(1, 2) ON CONFLICT DO NOTHING RETURNING id, lastval()
3|3
4|4

# One sequence is not taken for another.
a> CREATE SEQUENCE "N"; CREATE SEQUENCE n START 100; SELECT nextval('"N"'), nextval('N') FROM generate_series(1, 2)
1|100
2|101
a> BEGIN; CREATE SEQUENCE undone; SELECT nextval('undone'); ROLLBACK; CREATE SEQUENCE fresh; SELECT currval('fresh')
ERROR 55000

# Also beside a subquery, and when the query draws the values.
a> INSERT INTO seats (row) VALUES (1), (2) RETURNING id, lastval(), lastval() + (SELECT 0 * count(*) FROM seats s WHERE s.row = seats.row)
5|5|5
6|6|6
a> INSERT INTO seats SELECT nextval('seats_id_seq'), i FROM generate_series(1, 2) i RETURNING id, lastval()
7|7
8|8
a> SELECT drawn, lastval() FROM (SELECT nextval('seats_id_seq') AS drawn FROM generate_series(1, 2)) d
9|9
10|10
a> CREATE TABLE twins (id bigint, again bigint DEFAULT lastval())
a> INSERT INTO twins SELECT nextval('seats_id_seq') FROM generate_series(1, 2); SELECT * FROM twins ORDER BY 1
11|11
12|12

# A drop that is undone leaves the current value.
a> CREATE SEQUENCE fresh; SELECT nextval('fresh')
1
a> BEGIN; DROP SEQUENCE fresh; SAVEPOINT s; ROLLBACK TO s; ROLLBACK; SELECT currval('fresh'), lastval()
1|1

# A call that needs a subquery's value still reads its own row's draw, and what earlier rows have drawn in RETURNING.
a> CREATE TABLE late (id serial, v int); CREATE SEQUENCE beside; SELECT nextval('beside')
1
a> INSERT INTO late (v) VALUES (1), (2) RETURNING coalesce((SELECT id FROM twins WHERE id = v), lastval()), currval('beside'), nextval('beside')
1|1|2
2|2|3
a> UPDATE late SET id = nextval('late_id_seq') RETURNING id - coalesce((SELECT id FROM twins WHERE id = v), currval('late_id_seq'))
0
0

# An insert's query reads what its earlier rows drew.
a> INSERT INTO late (v) SELECT lastval() FROM generate_series(1, 3) RETURNING id, v
5|4
6|5
7|6

# After an insert whose RETURNING has a subquery, the draws of the rows that it skipped are current.
a> CREATE TABLE skips (id serial, v int UNIQUE)
a> INSERT INTO skips (v) VALUES (-1), (-1), (-1) ON CONFLICT DO NOTHING RETURNING coalesce((SELECT id FROM twins WHERE id = v), currval('skips_id_seq'))
1
a> SELECT currval('skips_id_seq'), lastval()
3|3
