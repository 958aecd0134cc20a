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

# A superuser takes rights away while another role is changing definitions. Both changes are kept.
a> CREATE USER maker PASSWORD 'maker'; CREATE USER temp; GRANT CREATE ON SCHEMA public TO maker; GRANT SELECT ON wages TO maker
d is maker
d> CREATE TABLE own (id int PRIMARY KEY); INSERT INTO own VALUES (1); GRANT SELECT ON own TO kim
d> BEGIN; ALTER TABLE own RENAME TO renamed; SAVEPOINT s; CREATE TABLE undone (id int)
a> REVOKE SELECT ON wages FROM maker
a> BEGIN; REVOKE SELECT ON own FROM kim; ALTER ROLE kim NOLOGIN; COMMIT
d> SELECT amount FROM wages
ERROR 42501
d> ROLLBACK TO s; SELECT amount FROM wages
ERROR 42501
d> ROLLBACK TO s; CREATE TABLE made (id serial PRIMARY KEY); INSERT INTO made DEFAULT VALUES
a> ALTER ROLE maker NOLOGIN
d> COMMIT; SELECT * FROM renamed, made
1|1
c> SELECT * FROM renamed
ERROR 42501
d> SELECT amount FROM wages
ERROR 42501
a> SELECT rolname FROM pg_roles WHERE rolcanlogin AND rolname IN ('kim', 'maker')

# Also while a statement runs. It does not bring back the rights that it began with.
a> GRANT SELECT ON wages TO maker
e> BEGIN; SELECT id FROM made FOR UPDATE
1
d> ALTER TABLE made ADD n serial
WAITS
a> REVOKE SELECT ON wages FROM maker
e> COMMIT
d resumes
d> SELECT amount FROM wages
ERROR 42501

# Where they clash, the revocation stands.
a> GRANT SELECT ON made TO kim
d> BEGIN; GRANT UPDATE ON made TO kim
a> REVOKE ALL ON made FROM kim
d> COMMIT
ERROR 40001
d> BEGIN; GRANT SELECT ON made TO temp
a> DROP ROLE temp
d> COMMIT
ERROR 40001

# To define something, the superuser waits its turn.
d> BEGIN; CREATE TABLE first (id int)
a> BEGIN; REVOKE ALL ON wages FROM kim
a> CREATE TABLE second (id int)
WAITS
d> ROLLBACK
a resumes
a> COMMIT; SELECT count(*) FROM second
0

# A SERIALIZABLE transaction gives way to the writers of a table that its role may only read, also through an index.
a> CREATE TABLE prices (id int PRIMARY KEY, code int UNIQUE); CREATE TABLE bills (id int PRIMARY KEY); INSERT INTO prices VALUES (1, 1)
a> CREATE USER clerk PASSWORD 'clerk'; GRANT SELECT ON prices TO clerk; GRANT ALL ON bills TO clerk
f is clerk
f> BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO bills SELECT count(*) FROM prices
a> UPDATE prices SET code = 2
f> COMMIT
ERROR 40001
f> BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT id FROM prices WHERE code = 7
a> INSERT INTO prices VALUES (7, 7)
f> SELECT id FROM prices WHERE code = 7
ERROR 40001

# Where it may write, it does not.
f> ROLLBACK; BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT count(*) FROM bills, prices
0
a> INSERT INTO bills VALUES (5)
WAITS
f> SELECT count(*) FROM pg_sleep(3); INSERT INTO bills VALUES (6); COMMIT
1
a resumes
AFFECTS 1

# A commit that waits for a superuser who has passed it can be interrupted.
d> BEGIN; CREATE TABLE late (id int)
a> BEGIN; REVOKE ALL ON wages FROM kim
d> SET LOCAL statement_timeout = '500ms'; COMMIT
ERROR 57014
a> COMMIT; SELECT FROM late
ERROR 42P01

# A change of a role clashes with one that passes it, even if it found nothing to change.
e> BEGIN; CREATE TABLE late (id int); ALTER ROLE kim NOLOGIN
a> ALTER ROLE kim LOGIN
e> COMMIT
ERROR 40001
