a> CREATE SEQUENCE tickets; CREATE TABLE seats (id serial PRIMARY KEY, row int); CREATE TABLE halls (id int PRIMARY KEY)
b> SELECT nextval('tickets')
1

# A restart holds callers back until it is decided, so that none takes a value that it will give out again.
a> BEGIN; ALTER SEQUENCE tickets RESTART WITH 2
b> SELECT nextval('tickets')
WAITS
a> SELECT nextval('tickets'); COMMIT
2
b resumes
3
a> BEGIN; ALTER SEQUENCE tickets RESTART WITH 100
b> SELECT setval('tickets', 10)
WAITS
a> ROLLBACK
b resumes
10
c> SET lock_timeout = '50ms'; SELECT nextval('tickets')
11
a> BEGIN; ALTER SEQUENCE tickets RESTART
c> SELECT nextval('tickets')
ERROR 55P03
a> ROLLBACK

# A restart that is undone gives back the old counter, and what that gives out stays given.
a> BEGIN; SAVEPOINT s; ALTER SEQUENCE tickets RESTART WITH 100; SELECT nextval('tickets'); ROLLBACK TO s; SELECT nextval('tickets'); ROLLBACK
100
12

# A transaction's snapshot does not hold on to the old counter.
b> BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT nextval('tickets')
13
a> ALTER SEQUENCE tickets RESTART WITH 50
b> SELECT currval('tickets'), nextval('tickets'); COMMIT
13|50

# Values that were taken ahead for one statement's rows do not outlive a restart.
b> BEGIN; SELECT CASE WHEN n = 1 THEN nextval('tickets') END FROM generate_series(1, 2) n
51
NULL
a> ALTER SEQUENCE tickets RESTART WITH 52; SELECT nextval('tickets')
52
b> SELECT nextval('tickets'); COMMIT
53

# An insert that waits for TRUNCATE numbers its row from the new start.
b> INSERT INTO seats (row) VALUES (1), (1)
a> BEGIN; TRUNCATE seats RESTART IDENTITY
b> INSERT INTO seats (row) VALUES (2) RETURNING id
WAITS
a> COMMIT
b resumes
1

# A caller that the restart comes to wait for is in a deadlock like any other.
a> BEGIN; ALTER SEQUENCE tickets RESTART WITH 70
b> BEGIN; INSERT INTO halls VALUES (1); SELECT nextval('tickets')
WAITS
a> TRUNCATE halls; COMMIT
b resumes
ERROR 40P01
b> ROLLBACK; SELECT nextval('tickets'), setval('seats_id_seq', 9), lastval()
70|9|70
