a> CREATE TABLE purses (id int PRIMARY KEY, coins int, tag text UNIQUE); INSERT INTO purses VALUES (1, 10, 'x'), (2, 20, 'y')

# At REPEATABLE READ a savepoint does not make a conflict go away, however it was first met.
a> BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT sum(coins) FROM purses; SAVEPOINT s
30
b> UPDATE purses SET coins = 11 WHERE id = 1; DELETE FROM purses WHERE id = 2; INSERT INTO purses VALUES (3, 30, 'z')
a> SELECT coins FROM purses WHERE id = 1 FOR SHARE
ERROR 40001
a> ROLLBACK TO s; SELECT coins FROM purses WHERE id = 1 FOR SHARE
ERROR 40001
a> ROLLBACK TO s; UPDATE purses SET coins = coins + 1 WHERE id = 1
ERROR 40001
a> ROLLBACK TO s; UPDATE purses SET coins = coins + 1 WHERE id = 1
ERROR 40001
a> ROLLBACK TO s; DELETE FROM purses WHERE id IN (2, 4)
ERROR 40001
a> ROLLBACK TO s; DELETE FROM purses WHERE id = 2
ERROR 40001
a> ROLLBACK TO s; INSERT INTO purses VALUES (5, 0, 'z') ON CONFLICT (tag) DO UPDATE SET coins = 0
ERROR 40001
a> ROLLBACK TO s; INSERT INTO purses VALUES (5, 0, 'z') ON CONFLICT (tag) DO UPDATE SET coins = 0
ERROR 40001

# A key that was leased beside a changed one is still free of conflict.
a> ROLLBACK TO s; INSERT INTO purses VALUES (4, 40, 'w'); COMMIT; SELECT id, coins FROM purses ORDER BY id
1|11
3|30
4|40

# An index that the transaction builds has the latest rows, and its lookups still see the snapshot.
a> BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM purses
3
b> UPDATE purses SET coins = 31 WHERE id = 3
a> CREATE INDEX by_coins ON purses (coins); ALTER TABLE purses ADD UNIQUE (coins, tag)
a> SELECT id FROM purses WHERE coins = 30; SELECT id FROM purses WHERE coins = 31 AND tag = 'z'
3
a> CREATE TABLE found AS SELECT id FROM purses WHERE coins = 30; SELECT * FROM found
3
a> UPDATE purses SET coins = 41 WHERE coins = 40; COMMIT; SELECT id FROM purses WHERE coins IN (31, 41) ORDER BY coins
3
4

# A savepoint does not bring back an explicit lease.
a> SELECT lease_acquire('purses', 1, ttl => '1 min') > 0; BEGIN; SAVEPOINT s; UPDATE purses SET coins = 0 WHERE id = 1
t
b> SELECT lease_revoke('purses', 1)
t
a> ROLLBACK TO s; UPDATE purses SET coins = 0 WHERE id = 1
ERROR 55L01
a> ROLLBACK; SELECT lease_release()
0

# Every wait for a lease shows, also a SERIALIZABLE read's and a change of definition's.
a> BEGIN; UPDATE purses SET coins = 12 WHERE id = 1
b> BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT sum(coins) FROM purses
WAITS
c> ALTER TABLE purses ADD COLUMN note text
WAITS
d> SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'
2
a> COMMIT
b resumes
84
b> COMMIT
c resumes

a> CREATE TABLE p (id int PRIMARY KEY, code int UNIQUE);
  CREATE TABLE c (id int PRIMARY KEY, p int REFERENCES p DEFERRABLE, code int REFERENCES p (code));
  CREATE TABLE old (id int PRIMARY KEY, p int); INSERT INTO old VALUES (1, 9), (2, 9), (3, 9);
  ALTER TABLE old ADD CONSTRAINT late FOREIGN KEY (p) REFERENCES p NOT VALID, ADD CONSTRAINT small CHECK (id < 3) NOT VALID
b> SET lock_timeout = '50ms'

# At SERIALIZABLE, what an error has told stays true until the transaction ends.
a> BEGIN ISOLATION LEVEL SERIALIZABLE; SAVEPOINT s; INSERT INTO c VALUES (1, NULL, 10)
ERROR 23503
a> ROLLBACK TO s; SET CONSTRAINTS ALL DEFERRED; INSERT INTO c VALUES (1, 2); SET CONSTRAINTS ALL IMMEDIATE
ERROR 23503
b> INSERT INTO p VALUES (1, 10)
ERROR 55P03
b> INSERT INTO p VALUES (2, 20)
ERROR 55P03
a> ROLLBACK TO s; ALTER TABLE old VALIDATE CONSTRAINT late
ERROR 23503
b> INSERT INTO p VALUES (9, 90)
ERROR 55P03
b> DELETE FROM old
ERROR 55P03
a> ROLLBACK; BEGIN ISOLATION LEVEL SERIALIZABLE; SAVEPOINT s; ALTER TABLE old VALIDATE CONSTRAINT small
ERROR 23514
b> DELETE FROM old WHERE id = 3
ERROR 55P03
a> ROLLBACK; BEGIN ISOLATION LEVEL SERIALIZABLE; SAVEPOINT s; CREATE INDEX ON old ((1 / (id - 3)))
ERROR 22012
b> DELETE FROM old WHERE id = 3
ERROR 55P03
a> ROLLBACK

# REPEATABLE READ has its snapshot from its first query, even if that fails before it runs.
a> BEGIN ISOLATION LEVEL REPEATABLE READ; SAVEPOINT s; SELECT 1 / 0
ERROR 22012
c> DELETE FROM old WHERE id = 3
a> ROLLBACK TO s; SELECT count(*) FROM old
3
a> ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; SAVEPOINT s; SELECT FROM missing
ERROR 42P01
c> DELETE FROM old WHERE id = 2
a> ROLLBACK TO s; SELECT count(*) FROM old
2

# LOCK TABLE is no query.
a> ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; SAVEPOINT s; LOCK TABLE missing
ERROR 42P01
c> DELETE FROM old WHERE id = 1
a> ROLLBACK TO s; SELECT count(*) FROM old
0
a> ROLLBACK

# ROLLBACK TO ends the later leases: on rows, ranges, values, parents and tables, also those of a statement that failed.
a> CREATE TABLE jobs (id int PRIMARY KEY, code int UNIQUE, p int REFERENCES p); INSERT INTO p VALUES (1, 1)
a> INSERT INTO jobs SELECT n, n FROM generate_series(1, 9) n
a> BEGIN; SELECT id FROM jobs WHERE id = 1 FOR SHARE; SELECT id FROM jobs WHERE id BETWEEN 3 AND 4 FOR UPDATE; SAVEPOINT s
1
3
4
a> UPDATE jobs SET p = 1, code = 20 WHERE id = 1; DELETE FROM jobs WHERE id BETWEEN 2 AND 6
c> UPDATE jobs SET code = 50 WHERE id = 5
WAITS
a> ROLLBACK TO s
c resumes
AFFECTS 1
b> INSERT INTO jobs VALUES (20, 20); DELETE FROM p; SELECT id FROM jobs WHERE id < 7 ORDER BY id FOR SHARE SKIP LOCKED
1
2
5
6
b> DELETE FROM jobs WHERE id = 1
ERROR 55P03
c> BEGIN; DELETE FROM jobs WHERE id = 8
a> SELECT id FROM jobs WHERE id IN (7, 8) FOR UPDATE NOWAIT
ERROR 55P03
a> ROLLBACK TO s
c> SELECT id FROM jobs WHERE id = 7 FOR UPDATE NOWAIT; ROLLBACK
7
a> LOCK TABLE jobs; ROLLBACK TO s
b> SELECT id FROM jobs WHERE id < 7 ORDER BY id FOR UPDATE SKIP LOCKED; INSERT INTO p SELECT id, id FROM jobs
2
5
6

# It leases them anew when it needs them, and sees what was written in between.
a> UPDATE jobs SET code = code + 1 WHERE id = 5 RETURNING code; SELECT id FROM jobs WHERE id = 1 FOR UPDATE
51
1
b> SELECT id FROM jobs WHERE id < 7 ORDER BY id FOR SHARE SKIP LOCKED
2
6
a> COMMIT

# DO NOTHING keeps only what it inserts, or had before.
a> BEGIN; SELECT id FROM jobs WHERE id = 1 FOR UPDATE
1
a> INSERT INTO jobs VALUES (1, 31), (2, 32), (33, 3), (34, 34), (34, 35) ON CONFLICT DO NOTHING
AFFECTS 1
b> DELETE FROM jobs WHERE id IN (2, 3); INSERT INTO jobs VALUES (33, 32)
b> DELETE FROM jobs WHERE id = 1
ERROR 55P03
b> INSERT INTO jobs VALUES (34, 99)
ERROR 55P03
a> COMMIT

# A view that was used only behind the savepoint may change.
a> CREATE TABLE bills (n int); CREATE VIEW rate AS SELECT 1 AS n
a> BEGIN; SAVEPOINT s; INSERT INTO bills SELECT n FROM rate; ROLLBACK TO s
b> CREATE OR REPLACE VIEW rate AS SELECT 2 AS n
a> INSERT INTO bills VALUES (3); COMMIT

# What was used before it, or again after it, still counts.
a> BEGIN; INSERT INTO bills SELECT n FROM rate; SAVEPOINT s; INSERT INTO bills SELECT n FROM rate; ROLLBACK TO s
b> DROP VIEW rate
ERROR 55P03
a> ROLLBACK; BEGIN; SAVEPOINT s; INSERT INTO bills SELECT n FROM rate; ROLLBACK TO s; INSERT INTO bills SELECT n FROM rate
b> DROP VIEW rate
ERROR 55P03
a> COMMIT; BEGIN; SELECT n FROM rate
2
a> SAVEPOINT s; INSERT INTO bills SELECT n FROM rate; ROLLBACK TO s
b> CREATE OR REPLACE VIEW rate AS SELECT 3 AS n
a> INSERT INTO bills VALUES (2); COMMIT
ERROR 40001
