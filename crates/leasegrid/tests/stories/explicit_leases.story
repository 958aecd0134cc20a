a> CREATE TABLE shipments (id bigint PRIMARY KEY, status text); INSERT INTO shipments VALUES (42, 'new'), (150, 'new')
a> CREATE TABLE events (shipment bigint, number int, note text, PRIMARY KEY (shipment, number))

# On one connection. Others wait in order of arrival, and tokens rise.
a> SELECT lease_acquire('shipments', 42, ttl => '1 min')
= first
a> UPDATE shipments SET status = 'loaded' WHERE id = 42; SELECT lease_renew(), lease_renew({first})
1|t
a> SELECT lease_acquire('shipments', '42')
ERROR 55000
b> SELECT lease_try_acquire('shipments', 42::int2), lease_try_acquire('public."shipments"', 42.0)
NULL|NULL
b> SELECT lease_acquire('shipments', 42, wait => '0s')
ERROR 55P03
b> SELECT lease_renew({first})
ERROR 42704
b> UPDATE shipments SET status = status || ', b' WHERE id = 42
WAITS
c> SELECT lease_acquire('shipments', 42, wait => '1 min', ttl => '1 min') > {first}
WAITS
a> SELECT lease_release({first})
t
b resumes
c resumes
t
c> SELECT status FROM shipments WHERE id = 42
loaded, b
c> SELECT lease_release(), lease_release()
1|0

# Once a lease is gone its keys are refused, though nobody else took them, until it is released.
a> SELECT lease_acquire('shipments', 42, ttl => '50ms')
= short
a until> SELECT status FROM shipments WHERE id = 42
ERROR 55L01
a> RESET ALL
a> UPDATE shipments SET status = 'stale' WHERE id = 42
ERROR 55L01
a> UPDATE shipments SET status = 'stale' WHERE status <> 'new'
ERROR 55L01
a> SELECT count(*) FROM shipments WHERE status <> 'new'
ERROR 55L01
a> SELECT lease_renew()
ERROR 55L01
a> SELECT lease_release({short}); SELECT status FROM shipments WHERE id = 42
f
loaded, b

# A frozen holder blocks no successor, and its commit is refused.
a> SELECT lease_acquire('shipments', 42, ttl => '1 min')
= frozen
a> BEGIN; UPDATE shipments SET status = 'stale' WHERE id = 42
b> SELECT lease_revoke('shipments', 42); UPDATE shipments SET status = 'fresh' WHERE id = 42
t
a> COMMIT
ERROR 55L01
a> SELECT lease_release(); SELECT status FROM shipments WHERE id = 42
0
fresh

# Through a pool: every step on another node. The lease outlives its connection, and a rollback.
a> BEGIN; SELECT lease_acquire('shipments', 42, attach => false, ttl => '1 min', request_id => 'order 7')
= pooled
a leaves
b> SELECT lease_acquire('shipments', 42, attach => false, ttl => '1 min', request_id => 'order 7')
{pooled}
b> BEGIN; SELECT lease_use('shipments', 42, {pooled}); UPDATE shipments SET status = 'overtaken' WHERE id = 42
t
c> BEGIN; SELECT lease_use('shipments', 42, {pooled}); UPDATE shipments SET status = 'pooled' WHERE id = 42
t
b> COMMIT
ERROR 55L01
c> SELECT lease_release('shipments', 42, {pooled})
t
d> SELECT lease_renew('shipments', 42, {pooled}); SELECT table_name, key, mode, token, kind, request_id FROM leasegrid.leases
t
shipments|42|exclusive|{pooled}|explicit|order 7
c> COMMIT
d> SELECT status FROM shipments WHERE id = 42; SELECT lease_release('shipments', 42, {pooled})
pooled
f
d> SELECT lease_use('shipments', 42, {pooled})
ERROR 55L01

# Shared leases go together, and allow no write.
a> SELECT lease_acquire('shipments', 42, mode => 'shared', ttl => '1 min') > 0
t
b> SELECT lease_acquire('shipments', 42, 'shared', '1 min') > 0
t
a> DELETE FROM shipments WHERE id = 42
ERROR 55000
a> SELECT lease_release()
1
b> SELECT lease_release()
1

# Ranges hold their gaps, and a prefix all keys that start with it.
a> SELECT lease_acquire_range('shipments', 100, 200, ttl => '1 min') > 0, lease_acquire('events', ROW(42), ttl => '1 min') > 0
t|t
b> SELECT lease_try_acquire('shipments', 199), lease_try_acquire('events', ROW(42, 7))
NULL|NULL
b> SELECT lease_acquire('shipments', 200) > 0, lease_acquire('events', (43, 1)) > 0
t|t
a> INSERT INTO events VALUES (42, 1, 'x'); UPDATE shipments SET status = 'ranged' WHERE id >= 100 AND id < 200
AFFECTS 1

# A batch is all or none.
c> SELECT lease_acquire('shipments', id, wait => '0s', ttl => '1 min') FROM generate_series(50, 150) AS id
ERROR 55P03
a> SELECT lease_release()
2
c until> SELECT count(*) FROM leasegrid.leases WHERE table_name = 'shipments' AND key::int < 200
0
c> SELECT id, lease_acquire('shipments', id, ttl => '1 min') > 0 FROM generate_series(1, 3) AS id ORDER BY id DESC LIMIT 2
3|t
2|t
c> SELECT lease_release()
2
c> SELECT count(DISTINCT lease_acquire('shipments', id, ttl => '1 min')) FROM generate_series(1001, 11000) AS id
10000
c> SELECT lease_renew(), lease_release()
10000|10000

c> SELECT token > 0 FROM lease_acquire('shipments', 5, ttl => '1 min') AS token
t
c> SELECT * FROM lease_release()
1

# An older snapshot must not hide a write from a lease's holder.
a> BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT status FROM shipments WHERE id = 150
ranged
b> UPDATE shipments SET status = 'newer' WHERE id = 42
a> SELECT lease_acquire('shipments', 42, ttl => '1 min') > 0; SELECT status FROM shipments WHERE id = 42
ERROR 40001
a> ROLLBACK; SELECT lease_release()
1

# A table can insist on leases.
a> ALTER TABLE shipments SET (require_lease = true)
b> UPDATE shipments SET status = 'free' WHERE id = 42
ERROR 55000
b> BEGIN; INSERT INTO shipments VALUES (7, 'free'); COMMIT
ERROR 55000
b> ROLLBACK; SELECT lease_acquire('shipments', 7, ttl => '1 min') > 0; INSERT INTO shipments VALUES (7, 'leased')
t
b> SELECT lease_release({short})
ERROR 42704

# Mistakes are named.
a> SELECT id FROM shipments WHERE lease_acquire('shipments', id) > 0
ERROR 0A000
a> SELECT lease_acquire('nowhere', 1)
ERROR 42P01
a> SELECT lease_acquire('shipments', NULL)
ERROR 22004
a> SELECT lease_acquire('shipments', 'one')
ERROR 22P02
a> SELECT lease_acquire('shipments', 1.5)
ERROR 22023
a> SELECT lease_acquire('events', ROW(1, 2, 3))
ERROR 22023
a> SELECT lease_acquire('shipments', 1, ttl => '-1s')
ERROR 22023
a> SELECT lease_acquire('shipments', 1, mode => 'mine')
ERROR 22023
a> SELECT lease_acquire('shipments', 1, colour => 'red')
ERROR 42883
a> SELECT lease_acquire_range('shipments', 5, 5)
ERROR 22023

# RESET lifts the demand for a lease.
a> CREATE TABLE guarded (id int PRIMARY KEY) WITH (require_lease = true)
a> INSERT INTO guarded VALUES (1)
ERROR 55000
a> ALTER TABLE guarded RESET (fillfactor, require_lease)
b> INSERT INTO guarded VALUES (1)
