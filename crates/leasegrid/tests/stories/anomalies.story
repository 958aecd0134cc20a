# Each known anomaly, at the weakest level where PostgreSQL prevents it, and allowed just below that.
a> CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 10), (2, 20)

# Dirty write: the second writer waits, so the rows end up from one transaction.
a> BEGIN; UPDATE t SET v = 11 WHERE id = 1
b> BEGIN; UPDATE t SET v = 12 WHERE id = 1
WAITS
a> UPDATE t SET v = 21 WHERE id = 2; COMMIT
b resumes
c> SELECT v FROM t ORDER BY id
11
21
b> UPDATE t SET v = 22 WHERE id = 2; COMMIT
c> SELECT v FROM t ORDER BY id
12
22

# Dirty read, by key and through the engine: neither an aborted nor an intermediate value shows.
a> UPDATE t SET v = id * 10
a> BEGIN; UPDATE t SET v = 101 WHERE id = 1
b> BEGIN ISOLATION LEVEL READ UNCOMMITTED; SELECT v FROM t WHERE id = 1; SELECT sum(v) FROM t
10
30
a> SELECT sum(v) FROM t
121
a> UPDATE t SET v = 11 WHERE id = 1; COMMIT
b> SELECT v FROM t WHERE id = 1; COMMIT
11

# Circular information flow.
a> BEGIN; UPDATE t SET v = 12 WHERE id = 1
b> BEGIN; UPDATE t SET v = 22 WHERE id = 2
a> SELECT v FROM t WHERE id = 2
20
b> SELECT v FROM t WHERE id = 1
11
a> COMMIT
b> COMMIT

# READ COMMITTED: a waiter checks its WHERE again, and does not pick up rows that match only now.
a> UPDATE t SET v = id * 10
a> BEGIN; UPDATE t SET v = v + 10
b> DELETE FROM t WHERE v = 20
WAITS
a> COMMIT
b resumes
AFFECTS 0
a> BEGIN; UPDATE t SET v = v + 1 WHERE id = 1
b> UPDATE t SET v = v * 2 WHERE v >= 20 RETURNING id, v - 42 < 1
WAITS
a> COMMIT
b resumes
1|t
2|f

# A waiter whose condition involves another table sees the new row too.
a> UPDATE t SET v = id * 10; CREATE TABLE wanted (v int); INSERT INTO wanted VALUES (10)
a> BEGIN; UPDATE t SET v = 15 WHERE id = 1
b> UPDATE t SET v = 0 WHERE v IN (SELECT v FROM wanted)
WAITS
a> COMMIT
b resumes
AFFECTS 0

# Lost update: prevented from REPEATABLE READ up.
a> UPDATE t SET v = id * 10
a> BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT v FROM t WHERE id = 1
10
b> BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT v FROM t WHERE id = 1
10
a> UPDATE t SET v = 11 WHERE id = 1
b> UPDATE t SET v = 11 WHERE id = 1
WAITS
a> COMMIT
b resumes
ERROR 40001
b> ROLLBACK

# Read skew: allowed at READ COMMITTED.
a> UPDATE t SET v = id * 10
a> BEGIN; SELECT v FROM t WHERE id = 1
10
b> BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT v FROM t WHERE id = 1
10
c> UPDATE t SET v = 12 WHERE id = 1; UPDATE t SET v = 18 WHERE id = 2
a> SELECT v FROM t WHERE id = 2; COMMIT
18
b> SELECT v FROM t WHERE id = 2; SELECT sum(v * id) FROM t
20
50
b> DELETE FROM t WHERE v = 20
ERROR 40001
b> ROLLBACK

# The snapshot is taken by the first statement, whatever it reads.
b> BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1
1
c> UPDATE t SET v = 0 WHERE id = 1
b> SELECT v FROM t WHERE id = 1; COMMIT
12

# Phantoms, by range, by index and by predicate.
a> UPDATE t SET v = id * 10; CREATE INDEX ON t (v)
a> BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT id FROM t WHERE v = 30
b> INSERT INTO t VALUES (3, 30)
a> SELECT id FROM t WHERE v = 30; SELECT id FROM t WHERE id BETWEEN 3 AND 9; SELECT id FROM t WHERE v % 3 = 0
a> UPDATE t SET v = v + 1 WHERE id BETWEEN 1 AND 9
AFFECTS 2
a> ROLLBACK; DELETE FROM t WHERE id = 3; DROP INDEX t_v_idx

# An index that is newer than the snapshot would seem empty, so it is not read.
a> BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM wanted
1
b> CREATE INDEX ON t (v)
a> SELECT id FROM t WHERE v = 10
ERROR 40001
a> ROLLBACK; DROP INDEX t_v_idx

# Write skew: allowed at REPEATABLE READ.
a> BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT sum(v) FROM t
30
b> BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT sum(v) FROM t
30
a> UPDATE t SET v = v - 30 WHERE id = 1; COMMIT
b> UPDATE t SET v = v - 30 WHERE id = 2; COMMIT
c> SELECT sum(v) FROM t
-30

# And prevented at SERIALIZABLE, where the younger transaction gives way.
a> UPDATE t SET v = id * 10
a> BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT sum(v) FROM t
30
b> BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT v FROM t WHERE id IN (1, 2)
10
20
a> UPDATE t SET v = v - 30 WHERE id = 1
WAITS
b> UPDATE t SET v = v - 30 WHERE id = 2
ERROR 40001
a resumes
a> COMMIT
b> ROLLBACK; SELECT sum(v) FROM t
0

# Write skew through a predicate that matched nothing.
a> BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT id FROM t WHERE v % 7 = 0
b> BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT id FROM t WHERE v % 7 = 0
a> INSERT INTO t VALUES (3, 7)
WAITS
b> INSERT INTO t VALUES (4, 14)
ERROR 40001
a resumes
a> COMMIT
b> ROLLBACK; SELECT id FROM t WHERE v % 7 = 0
3
