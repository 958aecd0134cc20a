# Who blocks whom, as sessions on other nodes see it.
a> CREATE TABLE jobs (id int PRIMARY KEY, rank int); INSERT INTO jobs VALUES (1, 0), (2, 0);
  CREATE TABLE pairs (name text, n int, PRIMARY KEY (name, n));
  CREATE ROLE app LOGIN PASSWORD 'app'; CREATE ROLE guest LOGIN PASSWORD 'guest'; GRANT ALL ON jobs, pairs TO app
a> CREATE VIEW blocked AS SELECT pid, pg_blocking_pids(pid) AS blockers FROM pg_stat_activity WHERE cardinality(pg_blocking_pids(pid)) > 0
a> CREATE VIEW joined AS SELECT w.locktype, w.pid AS waiter, w.mode AS wanted, h.pid AS holder, h.mode AS held
  FROM pg_catalog.pg_locks w JOIN pg_catalog.pg_locks h ON h.locktype = w.locktype AND h.pid IS DISTINCT FROM w.pid
  AND h.database IS NOT DISTINCT FROM w.database AND h.relation IS NOT DISTINCT FROM w.relation
  AND h.page IS NOT DISTINCT FROM w.page AND h.tuple IS NOT DISTINCT FROM w.tuple AND h.virtualxid IS NOT DISTINCT FROM w.virtualxid
  AND h.transactionid IS NOT DISTINCT FROM w.transactionid AND h.classid IS NOT DISTINCT FROM w.classid
  AND h.objid IS NOT DISTINCT FROM w.objid AND h.objsubid IS NOT DISTINCT FROM w.objsubid WHERE h.granted AND NOT w.granted
b is app
e is guest
b> SELECT pg_backend_pid()
= b
c> SELECT pg_backend_pid()
= c
d> SELECT pg_backend_pid()
= d
a> SELECT pg_blocking_pids({b}), pg_blocking_pids(-1), pg_blocking_pids(NULL)
{}|{}|NULL

# A row, and a line of two.
b> BEGIN; UPDATE jobs SET rank = 1 WHERE id = 1
c> BEGIN; UPDATE jobs SET rank = rank + 2 WHERE id = 1
WAITS
d> UPDATE jobs SET rank = rank + 4 WHERE id = 1
WAITS
a until> SELECT role, pid, granted FROM leasegrid.leases WHERE table_name = 'jobs' ORDER BY pid
app|{b}|t
leasegrid|{c}|f
leasegrid|{d}|f
a until> SELECT * FROM blocked ORDER BY pid
{c}|{{b}}
{d}|{{b},{c}}
a until> SELECT * FROM joined ORDER BY waiter
transactionid|{c}|ShareLock|{b}|ExclusiveLock
transactionid|{d}|ShareLock|{c}|ExclusiveLock
a until> SELECT relation::regclass, mode, datname FROM pg_locks JOIN pg_database ON oid = database WHERE pid = {b}
jobs|RowExclusiveLock|leasegrid
a until> SELECT w.wait_event, h.usename, h.state, h.query FROM pg_stat_activity w
  JOIN pg_stat_activity h ON h.pid = ANY(pg_blocking_pids(w.pid)) WHERE w.pid = {c}
lease|app|idle in transaction|UPDATE jobs SET rank = 1 WHERE id = 1
a until> SELECT table_name, key, pid, holder_role, remedy FROM leasegrid.waits ORDER BY pid
jobs|1|{c}|app|SELECT pg_terminate_backend({b})
jobs|1|{d}|app|SELECT pg_terminate_backend({b})

# Anyone sees who blocks whom. Keys need a privilege, and another role's statements and sessions need its membership.
e until> SELECT pg_blocking_pids({c}), (SELECT count(*) FROM pg_locks WHERE waitstart IS NOT NULL), (SELECT count(*) FROM leasegrid.waits)
{{b}}|2|0
e> SELECT pg_terminate_backend({b})
ERROR 42501
a> GRANT app TO guest
e until> SELECT query IS NOT NULL FROM pg_stat_activity WHERE pid IN ({b}, {c}) ORDER BY pid
t
f
e> SELECT pg_cancel_backend({c})
ERROR 42501
e until> SELECT pg_terminate_backend(pid) FROM unnest(pg_blocking_pids({c})) AS pid
t
c resumes
c> COMMIT
d resumes
a> SELECT rank FROM jobs WHERE id = 1
6

# Only a superuser ends a superuser's session.
a> CREATE ROLE chief LOGIN SUPERUSER PASSWORD 'chief'; GRANT chief TO guest
f is chief
e until> SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'chief'
ERROR 42501

# A table lock waits for a writer, and holds up the next.
b is app
b> BEGIN; UPDATE jobs SET rank = 1 WHERE id = 1; SELECT pg_backend_pid()
= b
c> BEGIN; LOCK TABLE jobs
WAITS
d> UPDATE jobs SET rank = 1 WHERE id = 2
WAITS
a until> SELECT * FROM blocked ORDER BY pid
{c}|{{b}}
{d}|{{c}}
a until> SELECT pid, holder_pid, holder_kind, holder_key FROM leasegrid.waits ORDER BY pid
{c}|{b}|transaction|1
{d}|{c}|waiter|
b> COMMIT
c resumes
a until> SELECT * FROM joined
relation|{d}|RowExclusiveLock|{c}|AccessExclusiveLock
c> COMMIT
d resumes

# So does a change of definition.
b> BEGIN; UPDATE jobs SET rank = 1 WHERE id = 1
c> ALTER TABLE jobs ADD COLUMN note text
WAITS
a until> SELECT * FROM blocked
{c}|{{b}}
b> COMMIT
c resumes

# Advisory locks.
b> SELECT pg_try_advisory_lock(4294967298), pg_try_advisory_lock_shared(-1, 7)
t|t
a until> SELECT classid, objid, objsubid, mode, pid FROM pg_locks WHERE locktype = 'advisory' ORDER BY objsubid
1|2|1|ExclusiveLock|{b}
4294967295|7|2|ShareLock|{b}
c> SELECT count(pg_advisory_xact_lock(-1, 7))
WAITS
a until> SELECT * FROM joined
advisory|{c}|ExclusiveLock|{b}|ShareLock
b> SELECT pg_advisory_unlock_shared(-1, 7)
t
c resumes
1

# An explicit lease has the pid of the session that uses it, while there is one. Its statement ends it.
b> SELECT count(lease_acquire('jobs', id, ttl => '5 min')) FROM generate_series(1, 3) AS id
3
b> SELECT lease_acquire('pairs', ROW('it''s', 2), ttl => '5 min')
= token
c> INSERT INTO pairs VALUES ('it''s', 2)
WAITS
a until> SELECT pg_blocking_pids({c}), count(*) FROM leasegrid.leases WHERE pid = {b}
{{b}}|5
d is app
d> BEGIN; SELECT pg_backend_pid() FROM (SELECT lease_use('pairs', ROW('it''s', 2), {token})) AS used
= d
a until> SELECT * FROM blocked
{c}|{{d}}
d> COMMIT
b> DISCARD ALL
a until> SELECT pg_blocking_pids({c}), count(*), count(pid) FROM leasegrid.leases WHERE role = 'app'
{0}|4|0
a until> SELECT remedy FROM leasegrid.waits
= remedy
a> {remedy}
t
c resumes
