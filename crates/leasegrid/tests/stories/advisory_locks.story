# A session's lock is counted, outlasts transactions and errors, and holds on every node.
a> BEGIN; SELECT pg_try_advisory_lock(1), pg_try_advisory_lock('1'), pg_try_advisory_lock(NULL); ROLLBACK
t|t|NULL
a> SELECT 1 / (pg_try_advisory_lock(2)::int - 1)
ERROR 22012
b> SELECT pg_try_advisory_lock(1), pg_try_advisory_lock_shared(2), pg_try_advisory_xact_lock(0, 1), pg_advisory_unlock(1)
f|f|t|f
b> SELECT 1, pg_advisory_lock(1)
WAITS
a> SELECT pg_advisory_unlock_shared(1), pg_advisory_unlock(1)
f|t
c> SELECT pg_try_advisory_lock(1)
f
a> SELECT pg_advisory_unlock(1), pg_advisory_unlock(1)
t|f
b resumes
1|
c> SELECT 1, pg_advisory_lock(1)
WAITS
b leaves
c resumes
1|
a> DISCARD ALL
c> SELECT pg_try_advisory_lock(2), pg_advisory_unlock_all(), pg_advisory_unlock(1)
t||f
a> SELECT pg_advisory_lock(1, 2::bigint)
ERROR 42883
a> SELECT pg_advisory_lock(1.0)
ERROR 42883

# A transaction's lock ends with it, or with its savepoint, and in no other way.
a> BEGIN READ ONLY; SELECT pg_try_advisory_xact_lock(1); SAVEPOINT s
t
a> SELECT pg_try_advisory_xact_lock(1), pg_try_advisory_xact_lock(2), pg_advisory_unlock(2), pg_advisory_unlock_all()
t|t|f|
b> SELECT pg_advisory_xact_lock(2), pg_try_advisory_xact_lock(1)
WAITS
a> ROLLBACK TO s
b resumes
|f
a> SELECT pg_try_advisory_lock_shared(1); COMMIT
t
b> SELECT pg_try_advisory_xact_lock(1), pg_try_advisory_lock_shared(1)
f|t

# A sharer that wants the lock alone waits for the other sharers, but not for those who wait for it.
c> SELECT 1, pg_advisory_xact_lock(1)
WAITS
a> SELECT pg_try_advisory_lock(1)
f
a> SET lock_timeout = '50ms'; SELECT pg_advisory_lock(1)
ERROR 55P03
a> SELECT 1, pg_advisory_lock(1)
WAITS
b> SELECT pg_advisory_unlock_shared(1)
t
a resumes
1|
a> SELECT pg_advisory_unlock(1), pg_advisory_unlock_shared(1)
t|t
c resumes
1|

# A deadlock through a row is found, and the session keeps its own locks.
a> CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0); SELECT pg_try_advisory_lock(3)
t
b> BEGIN; UPDATE t SET n = 10 WHERE id = 1; SELECT pg_try_advisory_lock(4)
t
a> UPDATE t SET n = n + 1 WHERE id = 1 RETURNING n
WAITS
b> SELECT pg_advisory_xact_lock(3)
ERROR 40P01
a resumes
1
b> ROLLBACK
c> SELECT pg_try_advisory_lock(4)
f

# Nobody fails for the order of a line.
a> SELECT pg_try_advisory_lock_shared(5)
t
c> SELECT 1, pg_advisory_xact_lock(5)
WAITS
a> SELECT 1, pg_advisory_xact_lock(4)
WAITS
b> SELECT pg_advisory_xact_lock_shared(5), pg_advisory_unlock(4)
|t
a resumes
1|
a> SELECT pg_advisory_unlock_shared(5)
t
c resumes
1|

# A query's WHERE tries locks last, in the query's order, and only until its limit.
a> INSERT INTO t SELECT g, g % 2 FROM generate_series(101, 120) g
a> SELECT id FROM t WHERE pg_try_advisory_lock(id) AND n = 0 ORDER BY id LIMIT 2
102
104
b> SELECT id FROM t WHERE n = 0 AND pg_try_advisory_lock(id) ORDER BY id + n LIMIT 2
106
108
b> SELECT n, pg_try_advisory_lock(id + 10) FROM t WHERE id IN (102, 103) AND pg_try_advisory_lock(id)
1|t
c> SELECT array_agg(id ORDER BY id) FROM (SELECT id, pg_try_advisory_xact_lock(id) AS free FROM t) s WHERE NOT free
{102,103,104,106,108,113}
c> SELECT 1 WHERE pg_try_advisory_xact_lock(102); SELECT 2 WHERE pg_try_advisory_xact_lock(101)
2
c> SELECT count(*) FROM t WHERE pg_try_advisory_lock(id)
ERROR 0A000
c> SELECT id FROM t WHERE pg_try_advisory_lock(id) FOR UPDATE
ERROR 0A000

# Names hash as in PostgreSQL 18.
a> SELECT sum(hashtext(t)), sum(hashtextextended(t, -77 * length(t))) FROM (SELECT left(repeat('jobs é 9', 5), n) t FROM generate_series(0, 40) n) s
1757144235|4538407739197728685
