a> CREATE TABLE t (id int PRIMARY KEY, berth int UNIQUE, boxes bigint CHECK (boxes >= 0)); INSERT INTO t VALUES (1, 1, 10), (2, 2, 10)
a> PREPARE put (bigint) AS INSERT INTO t VALUES (5, 5, $1)

# Wherever a stale holder's write releases, it is refused, and so is its next try.
a> SELECT lease_acquire('t', 5, ttl => '1 min')
= stale
b> SELECT lease_revoke('t', 5)
t
a> INSERT INTO t VALUES (5, 5, 0) RETURNING lease_release()
ERROR 55L01
a> INSERT INTO t VALUES (5, 5, 0) RETURNING lease_release({stale})
ERROR 55L01
a> INSERT INTO t VALUES (5, 5, 0) RETURNING lease_release('t', 5, {stale})
ERROR 55L01
a> INSERT INTO t VALUES (5, 5, lease_release())
ERROR 55L01
a> INSERT INTO t SELECT 5, 5, released FROM lease_release() AS released
ERROR 55L01
a> INSERT INTO t VALUES (5, 5, lease_release()) ON CONFLICT (id) DO UPDATE SET boxes = 0
ERROR 55L01
a> INSERT INTO t VALUES (5, 5, 0) ON CONFLICT (berth) DO UPDATE SET boxes = 0 RETURNING lease_release()
ERROR 55L01
a> UPDATE t SET id = 5, boxes = lease_release() WHERE id = 1
ERROR 55L01
a> EXECUTE put (lease_release())
ERROR 55L01
a> SELECT lease_release(); SELECT count(*) FROM t WHERE id = 5
0
0

# So it is with what remains of a lost range.
a> SELECT lease_acquire_range('t', 5, 8, ttl => '1 min') > 0; SELECT lease_revoke('t', 5); SELECT lease_acquire('t', 7, ttl => '1 min') > 0
t
t
t
a> INSERT INTO t VALUES (5, 5, 0) RETURNING lease_release()
ERROR 55L01
a> INSERT INTO t VALUES (7, 7, 0) RETURNING lease_release()
1
a> INSERT INTO t VALUES (5, 5, 0)

# A live holder's insert is made under its lease.
a> CREATE TABLE guarded (id int PRIMARY KEY) WITH (require_lease = true)
a> SELECT count(lease_acquire('guarded', id, ttl => '1 min')) FROM generate_series(1, 2) AS id
2
a> INSERT INTO guarded VALUES (1), (2) RETURNING lease_release()
2
0
b> SELECT lease_try_acquire('guarded', 1) > 0, lease_try_acquire('guarded', 2) > 0; SELECT lease_release() >= 0
t|t
t

# A write that fails, or is rolled back, releases nothing.
a> SELECT lease_acquire('t', 1, ttl => '1 min')
= kept
a> UPDATE t SET berth = 2 WHERE id = 1 RETURNING lease_release()
ERROR 23505
a> BEGIN; UPDATE t SET boxes = -1 WHERE id = 1 RETURNING lease_release()
ERROR 23514
a> ROLLBACK; BEGIN; UPDATE t SET boxes = 11 WHERE id = 1 RETURNING lease_release(); ROLLBACK
1
a> BEGIN; SAVEPOINT s; UPDATE t SET boxes = 11 WHERE id = 1 RETURNING lease_release(); ROLLBACK TO s; COMMIT
1
a> SELECT lease_acquire('t', 2, ttl => '1 min') > 0; BEGIN; UPDATE t SET boxes = 11 WHERE id <= 2 RETURNING lease_release({kept})
t
t
f
b> SELECT lease_revoke('t', 2)
t
a> COMMIT
ERROR 55L01
b> SELECT lease_try_acquire('t', 1)
NULL
a> SELECT lease_renew({kept})
t

# A release of its own is not undone, also of a lease that a write has released before.
a> BEGIN; SAVEPOINT s; UPDATE t SET boxes = 11 WHERE id = 1 RETURNING lease_release({kept}); SELECT lease_release(); ROLLBACK TO s; ROLLBACK
t
0
b> SELECT lease_try_acquire('t', 1) > 0; SELECT lease_release() >= 0
t
t

# A statement that fails gives back what it acquired, unless that has a name. Earlier statements keep theirs.
a> SELECT id, 1 / (lease_acquire('t', id, ttl => '1 hour', attach => false) * 0) FROM generate_series(100, 699) AS id
ERROR 22012
a> SELECT lease_acquire('t', 20, ttl => '1 hour') > 0; INSERT INTO t VALUES (21, 1, 0) RETURNING lease_acquire('t', 22, ttl => '1 hour')
ERROR 23505
a> SELECT 1 / (lease_acquire('t', 23, ttl => '1 hour', attach => false, request_id => 'named') * 0)
ERROR 22012
b until> SELECT min(key::int), max(key::int), count(*) FROM leasegrid.leases WHERE kind = 'explicit'
20|23|2
a> SELECT lease_renew(); SELECT lease_revoke('t', 20)
1
t

# Keys that were lost before such a statement stay lost.
a> SELECT 1 / (lease_acquire('t', 20, ttl => '1 hour') * 0)
ERROR 22012
a> INSERT INTO t VALUES (20, 20, 0)
ERROR 55L01
a> SELECT lease_release(); INSERT INTO t VALUES (20, 20, 0)
0

# An id that an argument of EXECUTE takes is that of the statement's transaction, also if it has to wait.
a> PREPARE add (bigint) AS INSERT INTO t VALUES (30, 30, $1)
b> BEGIN; INSERT INTO t VALUES (30, 30, 0)
a> EXECUTE add (pg_current_xact_id()::text::bigint)
WAITS
b> ROLLBACK
a resumes
b> SELECT boxes FROM t WHERE id = 30
= id
b> SELECT pg_xact_status({id})
committed

# A definition that fails releases nothing either.
a> SELECT lease_acquire('t', 1, ttl => '1 min')
= kept
a> CREATE TABLE made AS SELECT lease_release(), 1 / 0
ERROR 22012
a> BEGIN; CREATE TABLE made AS SELECT lease_release(); ROLLBACK
a> CREATE TABLE numbers (id int PRIMARY KEY, n int); INSERT INTO numbers VALUES (1, 1)
a> ALTER TABLE numbers ALTER n TYPE bigint USING lease_release() / 0
ERROR 22012
a> BEGIN; SELECT id, lease_release(), 1 / (id - 1) FROM t WHERE id = 1
ERROR 22012
a> ROLLBACK; SELECT lease_renew({kept})
t
a> CREATE TABLE made AS SELECT lease_release()
b> SELECT lease_try_acquire('t', 1) > 0; SELECT lease_release()
t
1

# A query that fails after its release has ended the lease. The client does not know, so the keys are still refused.
a> SELECT lease_acquire('t', 1, ttl => '1 min') > 0
t
a> SELECT 1 / (lease_release() * 0)
ERROR 22012
b> UPDATE t SET boxes = 12 WHERE id = 1
a> UPDATE t SET boxes = 13 WHERE id = 1
ERROR 55L01
a> SELECT lease_release(), lease_acquire('t', 1) / 0
ERROR 22012
a> UPDATE t SET boxes = 13 WHERE id = 1
ERROR 55L01

# So are those of a lost range.
a> SELECT lease_acquire_range('t', 1, 3, ttl => '1 min') > 0; SELECT lease_revoke('t', 1); SELECT lease_acquire('t', 2) > 0
t
t
t
a> SELECT 1 / (lease_release() * 0)
ERROR 22012
a> UPDATE t SET boxes = 13 WHERE id = 1
ERROR 55L01
a> SELECT lease_release(); UPDATE t SET boxes = boxes + 1 WHERE id = 1 RETURNING boxes
0
13
