a> CREATE TABLE parcels (id int PRIMARY KEY, status text CHECK (status <> ''), hub int); CREATE INDEX ON parcels (hub)
a> INSERT INTO parcels VALUES (1, 'new', 1), (2, 'new', 1), (3, 'new', 1)

# A read that is sent with an acquire sees what the last holder wrote as it let go.
a> SELECT lease_acquire('parcels', 1, ttl => '1 min')
= first
b> SELECT lease_acquire('parcels', 1, ttl => '1 min', wait => '1 min') > 0; SELECT status FROM parcels WHERE id = 1
WAITS
a> UPDATE parcels SET status = 'packed' WHERE id = 1 RETURNING status, lease_release({first})
packed|t
b resumes
t
packed
a> SELECT lease_release({first})
ERROR 42704

# A write that fails, or finds no row, releases nothing.
b> UPDATE parcels SET status = '' WHERE id = 1 RETURNING lease_release()
ERROR 23514
b> UPDATE parcels SET status = 'lost' WHERE id = 1 AND status = 'new' RETURNING lease_release()
a> SELECT lease_try_acquire('parcels', 1)
NULL

# The call means what it always does: all leases, or the one that it names.
b> SELECT lease_acquire('parcels', 2, ttl => '1 min')
= second
b> UPDATE parcels SET status = 'sent' WHERE id = 1 RETURNING lease_release({second})
t
a> SELECT lease_try_acquire('parcels', 1)
NULL
b> SELECT lease_acquire('parcels', 2, ttl => '1 min') > 0
t
b> UPDATE parcels SET status = 'sent' WHERE id = 1 RETURNING lease_release()
2
b> SELECT lease_acquire('parcels', 1, ttl => '1 min') > 0
t
b> UPDATE parcels SET hub = 2 WHERE id = 1 RETURNING lease_release()
1
a> SELECT count(*) FROM leasegrid.leases WHERE kind = 'explicit'
0

# A lease that has ended refuses the write, and a later read is not answered from its grant.
a> SELECT lease_acquire('parcels', 3, ttl => '1 min'); SELECT lease_revoke('parcels', 3); SELECT status FROM parcels WHERE id = 3
ERROR 55L01
a> UPDATE parcels SET status = 'late' WHERE id = 3 RETURNING lease_release()
ERROR 55L01
a> SELECT lease_release(); SELECT status FROM parcels WHERE id = 3
0
new

# Only the acquired key is answered from the grant, and a block still depends on that lease.
a> SELECT lease_acquire('parcels', 9, ttl => '1 min') > 0; SELECT status FROM parcels WHERE id = 2
t
new
a> BEGIN; SELECT lease_acquire('parcels', 3, ttl => '1 min') > 0; SELECT status FROM parcels WHERE id = 3
t
new
b> SELECT lease_revoke('parcels', 3)
t
a> COMMIT
ERROR 55L01
