a> CREATE TABLE jobs (id int PRIMARY KEY, n int); INSERT INTO jobs VALUES (1, 0), (2, 0), (3, 0)
a> CREATE TABLE log (id int PRIMARY KEY, n int, number serial)

# DO NOTHING passes a row that is only locked, at the owner and in a block. It waits for one that is written.
a> BEGIN; SELECT id FROM jobs WHERE id BETWEEN 1 AND 2 FOR UPDATE; SELECT id FROM jobs WHERE id = 3 FOR SHARE
1
2
3
b> INSERT INTO jobs VALUES (1, 9) ON CONFLICT DO NOTHING
AFFECTS 0
b> BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO jobs VALUES (2, 9), (3, 9), (4, 0) ON CONFLICT DO NOTHING RETURNING id; COMMIT
4
a> SAVEPOINT s; DELETE FROM jobs WHERE id = 2; ROLLBACK TO s; DELETE FROM jobs WHERE id = 1
b> INSERT INTO jobs VALUES (2, 9) ON CONFLICT DO NOTHING
AFFECTS 0
b> INSERT INTO jobs VALUES (1, 5), (2, 9) ON CONFLICT DO NOTHING RETURNING id
WAITS
c> SELECT count(pg_sleep(0.2))
1
a> COMMIT
b resumes
1

# Of a row that it had shared, it keeps just that share.
a> CREATE TABLE tags (id int PRIMARY KEY, name text UNIQUE); INSERT INTO tags VALUES (3, 'c')
a> BEGIN; SELECT id FROM tags WHERE id = 3 FOR SHARE; INSERT INTO tags VALUES (3) ON CONFLICT DO NOTHING
3
b> SELECT id FROM tags WHERE id = 3 FOR SHARE NOWAIT
3
b> SELECT id FROM tags WHERE id = 3 FOR UPDATE NOWAIT
ERROR 55P03
a> UPDATE tags SET name = 'e' WHERE id = 3; COMMIT

# ROLLBACK TO lets readers in again, though a weaker lock stays.
a> BEGIN; LOCK jobs IN EXCLUSIVE MODE; SAVEPOINT s; LOCK jobs; ROLLBACK TO s
b> INSERT INTO log SELECT 1, n FROM jobs WHERE id = 2
b> SELECT id FROM jobs WHERE id = 1 FOR UPDATE NOWAIT
ERROR 55P03
a> LOCK jobs; UPDATE jobs SET n = 3 WHERE id = 2
b> INSERT INTO log SELECT 2, n FROM jobs WHERE id = 2 RETURNING n
WAITS
a> COMMIT
b resumes
3

# A statement's second write meets a table lock though it finds no row. It starts again within its block, and writes once.
a> BEGIN; LOCK jobs IN EXCLUSIVE MODE; INSERT INTO jobs VALUES (7, 700)
b> BEGIN; INSERT INTO log VALUES (3, 0)
b> WITH l AS (UPDATE log SET n = n + 1 WHERE id = 3) UPDATE jobs SET n = 0 WHERE n > 100 RETURNING id
WAITS
a> COMMIT
b resumes
7
b> COMMIT; SELECT n FROM log WHERE id = 3
1

# A child waits for a lock on its parents' table, also if it finds no entry of their unique key.
a> CREATE TABLE parents (id int PRIMARY KEY, code int UNIQUE); CREATE TABLE children (code int REFERENCES parents (code))
a> BEGIN; LOCK parents IN EXCLUSIVE MODE; INSERT INTO parents VALUES (1, 10)
b> INSERT INTO children VALUES (10)
WAITS
c> SELECT count(pg_sleep(0.2))
1
a> COMMIT
b resumes

# ROLLBACK TO ends the leases of a change of definition that it undoes, and keeps those of an earlier one.
a> BEGIN; ALTER TABLE log ADD note text; SAVEPOINT s; ALTER TABLE jobs ADD note text; TRUNCATE jobs; ROLLBACK TO s
b> UPDATE jobs SET n = 1 WHERE id = 2
AFFECTS 1
b> SELECT id FROM log WHERE id = 1 FOR UPDATE NOWAIT
ERROR 55P03
a> UPDATE jobs SET n = n + 1 WHERE id = 2; CREATE INDEX ON jobs (n); COMMIT
b> SELECT * FROM jobs WHERE n = 2
2|2
