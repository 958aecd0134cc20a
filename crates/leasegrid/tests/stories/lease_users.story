a> CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT generate_series(1, 9), 0

# A transaction whose lease was taken over cannot take it back for what it did before.
a> SELECT lease_acquire('t', 1, ttl => '1 min', attach => false)
= pooled
a> BEGIN; SELECT lease_use('t', 1, {pooled}); UPDATE t SET n = n + 1 WHERE id = 1
t
b> BEGIN; SELECT lease_use('t', 1, {pooled}); UPDATE t SET n = n + 100 WHERE id = 1; COMMIT
t
a> SAVEPOINT s; SELECT lease_use('t', 1, {pooled})
ERROR 55L01
a> ROLLBACK TO s; COMMIT
ERROR 55L01

# With nobody between, it may use it again and again.
a> BEGIN; SELECT lease_use('t', 1, {pooled}); UPDATE t SET n = n + 1 WHERE id = 1; SELECT lease_use('t', 1, {pooled}); COMMIT
t
t
a> SELECT n FROM t WHERE id = 1
101

# The same goes for acquiring again by name.
a> SELECT lease_acquire('t', 2, ttl => '1 min', request_id => 'job')
= named
a> BEGIN; UPDATE t SET n = n + 1 WHERE id = 2
b> BEGIN; SELECT lease_use('t', 2, {named}); UPDATE t SET n = n + 100 WHERE id = 2; COMMIT
t
a> SAVEPOINT s; SELECT lease_acquire('t', 2, ttl => '1 min', request_id => 'job'); SELECT n FROM t WHERE id = 2
ERROR 55L01
a> ROLLBACK TO s; COMMIT
ERROR 55L01
a> SELECT lease_acquire('t', 2, ttl => '1 min', request_id => 'job'); BEGIN; UPDATE t SET n = n + 1 WHERE id = 2
{named}
a> SELECT lease_acquire('t', 2, ttl => '1 min', request_id => 'job'); COMMIT; SELECT n FROM t WHERE id = 2
{named}
101

# A try that its client has given up on disturbs nobody. One that goes on to use the lease takes it over.
a> BEGIN; UPDATE t SET n = n + 1 WHERE id = 2
b> SELECT lease_acquire('t', 2, ttl => '1 min', request_id => 'job')
{named}
c> SELECT lease_acquire('t', 2, ttl => '1 min', request_id => 'job', attach => false)
{named}
a> COMMIT; BEGIN; UPDATE t SET n = n + 1000 WHERE id = 2
b> SELECT sum(n) FROM t WHERE id BETWEEN 2 AND 3
102
a> COMMIT
ERROR 55L01

# The longer term counts.
b> SELECT lease_acquire('t', 2, ttl => '1 hour', request_id => 'job'); SELECT lease_acquire('t', 2, ttl => '1 ms', request_id => 'job')
{named}
{named}
b> SELECT ttl_ms, expires_in_ms > 60000 FROM leasegrid.leases WHERE request_id = 'job'; SELECT lease_release()
3600000|t
1

# A named batch that is partly there is completed, and keeps the leases that it has.
c> SELECT min(lease_acquire('t', id, ttl => '1 hour', attach => false, request_id => 'batch')) FROM generate_series(3, 4) AS id
= third
c> SELECT lease_revoke('t', 4)
t
c> SELECT id, lease_acquire('t', id, ttl => '1 hour', wait => '0s', request_id => 'batch') = {third} FROM generate_series(3, 4) AS id
3|t
4|f
c> UPDATE t SET n = 1 WHERE id IN (3, 4); SELECT lease_release()
2

# Using another's shared lease leaves one's own alone, and the commit depends on both.
c> SELECT lease_acquire_range('t', 5, 9, mode => 'shared', ttl => '1 hour') > 0
t
d> SELECT lease_acquire('t', 6, mode => 'shared', ttl => '1 hour', attach => false)
= shared
c> BEGIN; SELECT lease_use('t', 6, {shared}); SELECT n FROM t WHERE id = 6; COMMIT
t
0
c> BEGIN; SELECT lease_use('t', 6, {shared})
t
d> SELECT lease_release('t', 6, {shared})
t
c> SELECT n FROM t WHERE id = 6
ERROR 55L01
c> ROLLBACK; SELECT n FROM t WHERE id = 6; SELECT lease_renew(), lease_release()
0
1|1

# A key names the row that it would be stored as.
a> CREATE TABLE prices (price numeric(5,2) PRIMARY KEY) WITH (require_lease = true)
a> SELECT lease_acquire('prices', 1.499, ttl => '1 min') > 0; INSERT INTO prices VALUES (1.499)
t
b> SELECT lease_try_acquire('prices', 1.5), lease_try_acquire('prices', 100000) > 0
NULL|t
a> SELECT lease_acquire_range('prices', 2, 2.504, ttl => '1 min') > 0; INSERT INTO prices VALUES (2.5)
t

# A value beside a token is never older than the grant.
a> CREATE TABLE counts (id int PRIMARY KEY, n int); INSERT INTO counts VALUES (1, 0), (2, 0)
e> SELECT lease_acquire('counts', 1, ttl => '1 min') > 0
t
f> SELECT lease_acquire('counts', id), n FROM counts WHERE id = 1
WAITS
e> UPDATE counts SET n = n + 1 WHERE id = 1 RETURNING lease_release()
1
f resumes
ERROR 40001
e> SELECT lease_acquire('counts', 1, ttl => '1 min') > 0
t
f> SELECT lease_acquire('counts', 1), (SELECT n FROM counts WHERE id = 1)
WAITS
e> UPDATE counts SET n = n + 1 WHERE id = 1 RETURNING lease_release()
1
f resumes
ERROR 40001
e> SELECT lease_acquire('counts', 1, ttl => '1 min') > 0
t
f> SELECT lease_try_acquire('counts', id, wait => '5s'), n FROM counts
WAITS
e> UPDATE counts SET n = n + 1 WHERE id = 1 RETURNING lease_release()
1
f resumes
ERROR 40001
e> SELECT lease_acquire('counts', 1, ttl => '1 min') > 0
t
f> SELECT sum(n) FROM (SELECT lease_acquire('counts', id, attach => false), n FROM counts WHERE n >= 0) leased
WAITS
e> UPDATE counts SET n = n + 1 WHERE id = 1 RETURNING lease_release()
1
f resumes
ERROR 40001
e> SELECT lease_acquire('counts', 1, ttl => '1 min') > 0
t
f> BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT lease_acquire('counts', id), n FROM counts WHERE id = 1
WAITS
e> UPDATE counts SET n = n + 1 WHERE id = 1 RETURNING lease_release()
1
f resumes
ERROR 40001
f> ROLLBACK

# Keys stay as they were, and so do rows that it has not leased.
e> SELECT lease_acquire('counts', 1, ttl => '1 min') > 0
t
f> SELECT id, lease_acquire('counts', id) > 0 FROM counts WHERE n > 0
WAITS
e> UPDATE counts SET n = n + 1 WHERE id = 1 RETURNING lease_release()
1
f resumes
1|t
f> SELECT lease_release()
1
e> SELECT lease_acquire('counts', 1, ttl => '1 min') > 0
t
f> SELECT n, lease_acquire('counts', 1) > 0 FROM counts WHERE id = 2
WAITS
e> UPDATE counts SET n = n + 1 WHERE id = 1 RETURNING lease_release()
1
f resumes
0|t
f> SELECT lease_release(); SELECT n, lease_acquire('counts', id) > 0 FROM counts WHERE id = 1
1
7|t

# A takeover is checked as a grant is. The gate holds the statement up between its read and its takeover.
f> SELECT lease_release()
1
e> CREATE TABLE gate (id int PRIMARY KEY); CREATE TABLE seen (n int, done bool)
e> SELECT lease_acquire('counts', 1, ttl => '1 min')
= used
d> BEGIN; LOCK TABLE gate
f> BEGIN; SELECT n, lease_acquire('gate', 1, wait => '1 min'), lease_use('counts', id, {used}) FROM counts WHERE id = 1
WAITS
e> UPDATE counts SET n = n + 1 WHERE id = 1
d> COMMIT
f resumes
ERROR 40001
f> ROLLBACK
c> BEGIN; SELECT n, lease_use('counts', id, {used}) FROM counts WHERE id = 1
8|t
d> BEGIN; LOCK TABLE gate
f> BEGIN; INSERT INTO seen SELECT (SELECT n FROM counts WHERE id = 1),
  lease_acquire('gate', 1, wait => '1 min') > 0 AND lease_use('counts', 1, {used})
WAITS
c> UPDATE counts SET n = n + 1 WHERE id = 1; COMMIT
d> COMMIT
f resumes
ERROR 40001
f> ROLLBACK

# A statement that finds a lease by its name, and shows its row, takes it over.
e> SELECT lease_acquire('counts', 2, ttl => '1 min', request_id => 'beside') > 0
t
f> SELECT n, lease_acquire('counts', 2, ttl => '1 min', request_id => 'beside') > 0 FROM counts WHERE id = 2
0|t
e> UPDATE counts SET n = 1 WHERE id = 2
ERROR 55L01
d> SELECT n FROM counts, (SELECT lease_acquire('counts', id, ttl => '1 min', request_id => 'beside') FROM counts WHERE id = 2) leased
  WHERE id = 2
0
f> UPDATE counts SET n = 1 WHERE id = 2
ERROR 55L01
d> UPDATE counts SET n = 1 WHERE id = 2 RETURNING lease_release()
1
