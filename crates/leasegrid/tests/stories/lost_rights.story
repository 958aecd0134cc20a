a> CREATE TABLE wages (id int PRIMARY KEY, amount int); INSERT INTO wages VALUES (1, 900)
a> CREATE USER kim PASSWORD 'kim'; GRANT SELECT, UPDATE ON wages TO kim

# A transaction's snapshot does not keep its rights.
b is kim
b> SELECT lease_acquire('wages', 7, attach => false, ttl => '1 min', request_id => 'shift')
= token
b> SELECT pg_backend_pid()
= pid
b> BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT amount FROM wages WHERE id = 1
900
a> REVOKE ALL ON wages FROM kim
b> SELECT amount FROM wages WHERE id = 1
ERROR 42501
b> ROLLBACK
a> GRANT UPDATE ON wages TO kim
b> BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1
1
a> REVOKE ALL ON wages FROM kim
b> LOCK TABLE wages NOWAIT
ERROR 42501
b> ROLLBACK

# A dropped role's session gains nothing from a new role of its name.
a> DROP ROLE kim; CREATE USER kim PASSWORD 'kim' SUPERUSER
b> SELECT amount FROM wages WHERE id = 1
ERROR 42501
b> ALTER ROLE kim PASSWORD 'mine'
ERROR 42501
b> SELECT lease_acquire('wages', 1)
ERROR 42501
b> COPY wages FROM STDIN
ERROR 42501
b> BEGIN; LOCK TABLE wages
ERROR 42501
b> ROLLBACK

# Nor does the new role get the old one's leases or sessions.
a> ALTER ROLE kim NOSUPERUSER; GRANT SELECT, UPDATE ON wages TO kim
c is kim
c> SELECT role FROM leasegrid.leases WHERE token = {token}
kim
c> SELECT lease_renew('wages', 7, {token})
ERROR 42501
c> SELECT lease_acquire('wages', 7, wait => '0s', request_id => 'shift')
ERROR 55P03
c> SELECT usename, query FROM pg_stat_activity WHERE pid = {pid}
kim|NULL
c> SELECT pg_terminate_backend({pid})
ERROR 42501
