a> CREATE TABLE t (id int PRIMARY KEY, email text, n int)

# A write that waited behind LOCK TABLE reads what the holder left.
a> BEGIN; LOCK TABLE t IN EXCLUSIVE MODE
b> BEGIN
b> INSERT INTO t SELECT 2, 'ann@x', 0 WHERE NOT EXISTS (SELECT FROM t WHERE email = 'ann@x')
WAITS
c> INSERT INTO t SELECT 3, 'ann@x', 0 WHERE NOT EXISTS (SELECT FROM t WHERE email = 'ann@x')
WAITS
a> INSERT INTO t VALUES (1, 'ann@x', 0); COMMIT
b resumes
AFFECTS 0
b> COMMIT
c resumes
AFFECTS 0

# Also later in its transaction.
a> CREATE TABLE other (id int PRIMARY KEY)
b> BEGIN; INSERT INTO other VALUES (1)
a> BEGIN; LOCK TABLE t
b> UPDATE t SET n = n + 1 WHERE email = 'ann@x'
WAITS
a> DELETE FROM t; INSERT INTO t VALUES (2, 'ann@x', 0); COMMIT
b resumes
AFFECTS 1
b> COMMIT

# It draws its sequence values anew: in one request, when its commit takes its leases, and in a block.
a> CREATE TABLE s (no serial, v int); INSERT INTO s (v) VALUES (0), (0)
a> BEGIN; LOCK TABLE s
b> INSERT INTO s (v) VALUES (1)
WAITS
c> INSERT INTO s (v) VALUES (2), (2)
WAITS
d> BEGIN; INSERT INTO s (v) VALUES (3); COMMIT
WAITS
a> ALTER SEQUENCE s_no_seq RESTART WITH 100; COMMIT
b resumes
c resumes
d resumes
a> SELECT count(DISTINCT no) FROM s WHERE no >= 100
4

# The holder need not have written anything.
a> CREATE TABLE k (id serial PRIMARY KEY, v int); INSERT INTO k (v) VALUES (0)
a> BEGIN; LOCK TABLE k IN SHARE MODE
b> INSERT INTO k (v) VALUES (1) RETURNING id
WAITS
a> SELECT setval('k_id_seq', 50); COMMIT
50
b resumes
51

# A statement that finds no row waits too, and then finds the holder's.
a> CREATE TABLE e (id int PRIMARY KEY, code int UNIQUE, n int); INSERT INTO e VALUES (1, 1, 0)
a> BEGIN; LOCK TABLE e; DELETE FROM e; INSERT INTO e VALUES (2, 2, 0), (3, 3, 0), (4, 4, 0); INSERT INTO other VALUES (7)
b> UPDATE e SET n = 1 WHERE id >= 2 AND id % 2 = 0
WAITS
c> DELETE FROM e WHERE code = 3
WAITS
d> BEGIN; SELECT id FROM e WHERE code = 4 FOR UPDATE; COMMIT
WAITS
e> INSERT INTO e SELECT id, id, 0 FROM other WHERE id = 7
WAITS
a> COMMIT
b resumes
AFFECTS 2
c resumes
AFFECTS 1
d resumes
4
e resumes
AFFECTS 1

# Also behind a shared lock whose holder has written.
a> BEGIN; LOCK TABLE e IN SHARE MODE; INSERT INTO e VALUES (8, 8, 0)
b> UPDATE e SET n = 1 WHERE id > 7
WAITS
a> COMMIT
b resumes
AFFECTS 1

# Such statements do not wait for each other, but a lock waits for them.
a> BEGIN; DELETE FROM e WHERE id > 100
b> DELETE FROM e WHERE id > 100; UPDATE e SET n = 2
b> BEGIN; LOCK TABLE e
WAITS
a> COMMIT
b resumes

# A write that has taken its transaction's id starts again too.
a> INSERT INTO e SELECT 9, 9, 0 FROM other WHERE id = 7 RETURNING pg_current_xact_id()
WAITS
b> COMMIT
a resumes
= id
b> SELECT pg_xact_status({id})
committed

# A write waits for an ACCESS EXCLUSIVE lock on a table that it only reads, and keeps nothing there.
a> CREATE TABLE source (id int PRIMARY KEY, n int); INSERT INTO source VALUES (1, 0)
a> CREATE TABLE target (id int PRIMARY KEY, n int); INSERT INTO target VALUES (1, 0), (2, 0)
a> CREATE VIEW seen AS SELECT * FROM source
a> BEGIN; LOCK TABLE source
b> BEGIN; INSERT INTO target SELECT 3, n FROM seen RETURNING n
WAITS
c> UPDATE target SET n = (SELECT n FROM source WHERE id = 1) WHERE id = 1 RETURNING n
WAITS
d> DELETE FROM target USING source WHERE target.id = 2 AND source.n = 0
WAITS
e> CREATE TABLE copied AS SELECT n FROM source
WAITS
a> UPDATE source SET n = 1; COMMIT
b resumes
1
c resumes
1
d resumes
AFFECTS 0
e resumes
a> SELECT n FROM copied
1
a> BEGIN; LOCK TABLE source NOWAIT; ROLLBACK
b> COMMIT

# Weaker locks and leases of all rows let it read.
a> BEGIN; LOCK TABLE source IN EXCLUSIVE MODE; UPDATE source SET n = 2
b> INSERT INTO target SELECT 4, n FROM source RETURNING n
1
a> ROLLBACK

# Its wait has the usual limit.
a> BEGIN; LOCK TABLE source IN ACCESS EXCLUSIVE MODE
b> SET lock_timeout = 100
b> INSERT INTO target SELECT 5, n FROM source
ERROR 55P03
b> RESET lock_timeout
a> INSERT INTO target SELECT 5, n FROM source; COMMIT

# So it does for a change of that table's definition, but not for a new index.
a> BEGIN; TRUNCATE source; INSERT INTO source VALUES (1, 3)
b> INSERT INTO target SELECT 6, n FROM source RETURNING n
WAITS
a> COMMIT
b resumes
3
a> BEGIN; DROP TABLE source CASCADE; CREATE TABLE source (id int PRIMARY KEY, n int); INSERT INTO source VALUES (1, 4)
b> BEGIN; INSERT INTO target VALUES (7, 0); UPDATE target SET n = (SELECT n FROM source) WHERE id = 7 RETURNING n
WAITS
c> CREATE TABLE later AS SELECT n FROM source
WAITS
a> COMMIT
b resumes
4
b> COMMIT
c resumes
c> SELECT n FROM later
4
a> BEGIN; CREATE INDEX ON source (n)
b> INSERT INTO target SELECT 8, n FROM source RETURNING n
4
a> ROLLBACK

# A transaction that read the table before it was locked goes on. One that read it later waits.
b> BEGIN; SELECT n FROM source; UPDATE target SET n = 0 WHERE id = 8
4
a> BEGIN; LOCK TABLE source, target
WAITS
b> INSERT INTO target SELECT 9, n FROM source; COMMIT
a resumes
b> BEGIN; SELECT n FROM source
4
b> INSERT INTO target SELECT 10, n FROM source RETURNING n
WAITS
a> UPDATE source SET n = 5; COMMIT
b resumes
5

# It has seen the row both before and after that lock, which PostgreSQL would not have let it.
b> COMMIT
ERROR 40001
b> INSERT INTO target SELECT 10, n FROM source

# The holder of an explicit lease waits too, but not for a lock that is held up by that lease.
b> SELECT lease_acquire('target', 10, ttl => '10 min') > 0
t
a> BEGIN; LOCK TABLE source
b> UPDATE target SET n = (SELECT n FROM source) WHERE id = 10 RETURNING n
WAITS
a> UPDATE source SET n = 6; COMMIT
b resumes
6
a> BEGIN; LOCK TABLE source, target
WAITS
b> UPDATE target SET n = (SELECT n + 1 FROM source) WHERE id = 10 RETURNING n
7
b> SELECT lease_release()
1
a resumes
a> COMMIT

# A change that a savepoint took back holds up no insert. One behind an earlier change draws after its `setval`.
a> CREATE TABLE numbered (n serial, v int); INSERT INTO numbered (v) VALUES (1), (2)
a> BEGIN; SAVEPOINT p; ALTER TABLE numbered ADD w int; CREATE TABLE gone (n int); ROLLBACK TO p
b> INSERT INTO numbered (v) VALUES (0)
AFFECTS 1
a> ALTER TABLE numbered ADD w int; SAVEPOINT q; ALTER TABLE numbered ADD x int; ROLLBACK TO q
b> INSERT INTO numbered (v) VALUES (3)
WAITS
a> SELECT setval('numbered_n_seq', (SELECT max(n) FROM numbered)); COMMIT
3
b resumes
AFFECTS 1
b> INSERT INTO numbered (v) VALUES (4); SELECT count(DISTINCT n) FROM numbered
5

# A transaction that read before an ACCESS EXCLUSIVE lock ended cannot write after it, in any table of that lock.
a> CREATE TABLE prices (id int PRIMARY KEY, n int); CREATE TABLE totals (n int); INSERT INTO prices VALUES (1, 1)
b> BEGIN; SELECT count(*) FROM prices
1
c> BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM prices
1
d> BEGIN; SELECT n FROM prices WHERE id = 1
1
a> BEGIN; LOCK TABLE prices, totals; INSERT INTO prices VALUES (2, 2); COMMIT
b> INSERT INTO totals VALUES (1); COMMIT
ERROR 40001
c> INSERT INTO prices VALUES (3, 2); COMMIT
ERROR 40001
d> SELECT lease_acquire('prices', 1, ttl => '1 min'); UPDATE prices SET n = 0 WHERE id = 1; COMMIT
ERROR 40001
d> SELECT lease_release()
1

# At REPEATABLE READ every read counts as of the snapshot: in a write of that table or another, and after a lease there.
a> CREATE TABLE fees (id int PRIMARY KEY, n int); INSERT INTO fees VALUES (1, 5), (2, 0), (3, 0)
b> BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM other WHERE false
c> BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM other WHERE false
d> BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM other WHERE false
a> BEGIN; LOCK TABLE fees, totals; UPDATE fees SET n = n * 100 WHERE id = 1
b> INSERT INTO fees SELECT 4, n FROM fees WHERE id = 1; COMMIT
WAITS
a> COMMIT
b resumes
ERROR 40001
c> UPDATE fees SET n = (SELECT max(n) FROM fees) WHERE id = 2; COMMIT
ERROR 40001
d> UPDATE fees SET n = 0 WHERE id = 3; SELECT n FROM fees WHERE id = 1; INSERT INTO totals VALUES (5); COMMIT
ERROR 40001

# One that leases its rows by their keys goes on. So does a first statement, on a new snapshot.
b> BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM other WHERE false
d> SET default_transaction_isolation = 'repeatable read'
a> BEGIN; LOCK TABLE fees; UPDATE fees SET n = n + 1 WHERE id = 1
c> BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO fees SELECT 4, max(n) FROM fees; COMMIT
WAITS
d> INSERT INTO fees SELECT 5, max(n) FROM fees RETURNING n
WAITS
a> COMMIT
c resumes
d resumes
501
b> SELECT id FROM fees WHERE id = 2 FOR UPDATE; UPDATE fees SET n = n + 1 WHERE id = 2; DELETE FROM fees WHERE id = 3; INSERT INTO fees VALUES (6, 6); COMMIT
2
d> RESET default_transaction_isolation; SELECT string_agg(n::text, ',' ORDER BY id) FROM fees
501,1,501,501,6

# A search for the rows to change is a read.
b> BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM other WHERE false
a> BEGIN; LOCK TABLE fees; UPDATE fees SET n = n WHERE id = 1; COMMIT
b> UPDATE fees SET n = n + 1 WHERE n = 1; COMMIT
ERROR 40001

# A change of definition takes that lock too.
b> BEGIN; SELECT n FROM prices WHERE id = 1
1
a> ALTER TABLE prices ALTER n TYPE bigint USING n * 100
b> UPDATE prices SET n = 2 WHERE id = 1; COMMIT
ERROR 40001
b> BEGIN; SELECT n FROM prices WHERE id = 1
100
a> ALTER TABLE prices ADD unit text; UPDATE prices SET n = n * 10
b> UPDATE prices SET n = 101 WHERE id = 1; COMMIT
ERROR 40001
b> BEGIN; SELECT count(*) FROM prices
2
a> TRUNCATE prices
b> INSERT INTO prices VALUES (3, 3); COMMIT
ERROR 40001

# Weaker locks, and those under which no row changes, leave it alone.
b> BEGIN; SELECT count(*) FROM prices
0
a> BEGIN; LOCK TABLE prices IN EXCLUSIVE MODE; INSERT INTO prices VALUES (1, 1); COMMIT
a> BEGIN; LOCK TABLE prices; COMMIT
a> ALTER TABLE prices DROP unit
b> INSERT INTO prices VALUES (2, 2); COMMIT

# A change to a view and a write that reads it wait for each other.
a> CREATE VIEW rate AS SELECT 1 AS n; CREATE VIEW above AS SELECT n FROM rate
a> BEGIN; CREATE OR REPLACE VIEW rate AS SELECT 2 AS n; UPDATE totals SET n = 2
b> BEGIN; INSERT INTO prices VALUES (3, 3); INSERT INTO totals SELECT n FROM above RETURNING n
WAITS
a> COMMIT
b resumes
2
a> BEGIN; DROP VIEW rate CASCADE; ROLLBACK
WAITS
c> CREATE TABLE meanwhile (n int)
b> COMMIT
a resumes

# A plain query holds nothing up, so its transaction fails if it goes on to write.
b> BEGIN; SELECT n FROM rate
2
c> BEGIN; SELECT n FROM rate
2
d> BEGIN; SELECT n FROM rate
2
a> BEGIN; CREATE OR REPLACE VIEW rate AS SELECT 3 AS n; UPDATE totals SET n = 3
b> INSERT INTO totals VALUES (2); COMMIT
ERROR 40001
a> COMMIT
c> INSERT INTO totals VALUES (2); COMMIT
ERROR 40001
d> COMMIT

# If the change waits for its rows, the change goes on.
b> BEGIN; SELECT n FROM rate; UPDATE totals SET n = 3
3
a> BEGIN; CREATE OR REPLACE VIEW rate AS SELECT 4 AS n; UPDATE totals SET n = 4; COMMIT
WAITS
b> COMMIT
ERROR 40001
a resumes

# It comes first, though, if the change has read no rows yet. So does a write that the change waits for.
a> CREATE TABLE items (id int PRIMARY KEY, n int); INSERT INTO items VALUES (1, 1), (2, 2); CREATE TABLE offers (n int)
b> BEGIN; UPDATE items SET n = 0 WHERE id = 1; SELECT n FROM rate
4
c> BEGIN; UPDATE items SET n = 0 WHERE id = 2
a> BEGIN; CREATE OR REPLACE VIEW rate AS SELECT 5 AS n
a> ALTER TABLE items ADD note text
WAITS
b> COMMIT
c> INSERT INTO offers SELECT n FROM above; INSERT INTO offers SELECT n FROM rate; COMMIT
a resumes
a> SELECT sum(n) FROM offers
8
a> COMMIT

# Nobody passes a change that has looked for rows.
b> BEGIN; UPDATE items SET n = 1 WHERE id = 1
a> BEGIN; CREATE OR REPLACE VIEW rate AS SELECT 6 AS n; UPDATE offers SET n = 6
a> ALTER TABLE items DROP note
WAITS
b> INSERT INTO offers SELECT n FROM rate
ERROR 40001
b> ROLLBACK
a resumes
a> COMMIT

# A name that comes to stand for other values overtakes its readers: a table's, a column's or a schema's.
a> CREATE SCHEMA live; CREATE SCHEMA staged; CREATE TABLE live.sums (n int); INSERT INTO live.sums VALUES (1)
a> CREATE TABLE live.tens (n int, hundreds int); INSERT INTO live.tens VALUES (10, 100)
a> CREATE TABLE staged.sums (n int); INSERT INTO staged.sums VALUES (1000)
b> BEGIN; SELECT n FROM live.sums
1
a> ALTER TABLE live.sums RENAME TO ones; ALTER TABLE live.tens RENAME TO sums
b> UPDATE live.sums SET n = 2; COMMIT
ERROR 40001
b> BEGIN; SELECT n FROM live.sums
10
a> ALTER TABLE live.sums DROP n; ALTER TABLE live.sums RENAME hundreds TO n
b> UPDATE live.sums SET n = 11; COMMIT
ERROR 40001
b> BEGIN; SELECT n FROM live.sums
100
a> ALTER SCHEMA live RENAME TO retired; ALTER SCHEMA staged RENAME TO live
b> UPDATE live.sums SET n = 101; COMMIT
ERROR 40001
b> BEGIN; SELECT n FROM live.sums
1000
a> ALTER TABLE live.sums SET SCHEMA public; ALTER TABLE retired.sums SET SCHEMA live
b> UPDATE live.sums SET n = 1001; COMMIT
ERROR 40001
