a> CREATE TYPE stage AS ENUM ('new'); CREATE TABLE hubs (id int PRIMARY KEY); INSERT INTO hubs VALUES (0)
a> CREATE TABLE parcels (id int PRIMARY KEY, n int, label varchar(5), stage stage, old int)
a> INSERT INTO parcels SELECT g, g FROM generate_series(1, 9) g
b> SELECT lease_acquire('parcels', 1, ttl => '10 min')
= token
d> SELECT lease_acquire_range('parcels', 5, 8, ttl => '10 min') > 0
t

# Changes that alter no stored value wait neither for those leases nor for whoever waits for them.
c> UPDATE parcels SET n = n + 100 WHERE id = 1
WAITS
e> SELECT lease_acquire('parcels', 6, ttl => '10 min', wait => '10 min') > 0
WAITS
a> ALTER TABLE parcels ADD hub int NOT NULL DEFAULT 0, ADD note text
a> CREATE UNIQUE INDEX CONCURRENTLY by_n ON parcels (n)
a> ALTER TABLE parcels SET (keep_changes = '1 hour')
a> ALTER TABLE parcels ADD CHECK (n > 0), ADD FOREIGN KEY (hub) REFERENCES hubs, ALTER n SET NOT NULL
a> ALTER TABLE parcels ALTER label TYPE text, ALTER note SET DEFAULT 'none', DROP old
a> ALTER TABLE parcels RENAME note TO remark
a> BEGIN; ALTER TYPE stage ADD VALUE 'sent'; CREATE INDEX spare ON parcels (stage); COMMIT
a> DROP INDEX CONCURRENTLY spare
a> REINDEX TABLE parcels
a> ALTER TABLE parcels RESET (keep_changes)

# The leases are as they were, and their holders write by the new definition.
f> SELECT lease_try_acquire('parcels', 1), lease_try_acquire('parcels', 7)
NULL|NULL
b> SELECT lease_renew('parcels', 1, {token})
t
b> UPDATE parcels SET n = 2 WHERE id = 1
ERROR 23505
b> UPDATE parcels SET n = 11, remark = 'held', stage = 'sent' WHERE id = 1
AFFECTS 1
f> SELECT id, hub, remark FROM parcels WHERE n = 11
1|0|held
b> SELECT lease_release() > 0
t
c resumes
AFFECTS 1
d> SELECT lease_release() > 0
t
e resumes
t
e> SELECT lease_release() > 0
t

# A change waits for a block that has written under a lease. Other holders pass it, and so does that block.
b> SELECT lease_acquire('parcels', 1, ttl => '10 min') > 0
t
d> SELECT lease_acquire('parcels', 2, ttl => '10 min') > 0
t
b> BEGIN; UPDATE parcels SET label = 'late' WHERE id = 1
a> ALTER TABLE parcels ADD CHECK (label <> 'late')
WAITS
d> UPDATE parcels SET n = 22 WHERE id = 2
AFFECTS 1
b> UPDATE parcels SET n = 33 WHERE id = 3
AFFECTS 1
b> SELECT lease_acquire('parcels', 4, ttl => '10 min') > 0
t
b> COMMIT
a resumes
ERROR 23514

# A block that has only read under a lease holds up no change, and may write afterwards.
b> BEGIN; SELECT n FROM parcels WHERE id = 1
111
a> CREATE INDEX ON parcels (label)
b> UPDATE parcels SET label = 'after' WHERE id = 1; COMMIT
f> SELECT id FROM parcels WHERE label = 'after'
1

# At SERIALIZABLE it cannot see both sides of a change: in that table, in another, or before a write.
a> ALTER TABLE parcels ADD zone int DEFAULT 1
b> BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT zone FROM parcels WHERE id = 1
1
a> BEGIN; ALTER TABLE parcels DROP zone; ALTER TABLE parcels ADD zone int DEFAULT 2; COMMIT
b> SELECT zone FROM parcels WHERE id = 1
ERROR 40001
b> ROLLBACK; BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT zone FROM parcels WHERE id = 1
2
a> BEGIN; ALTER TABLE parcels DROP zone; ALTER TABLE parcels ADD zone int DEFAULT 3; INSERT INTO hubs VALUES (3); COMMIT
b> SELECT id FROM hubs WHERE id = 3; COMMIT
ERROR 40001
b> ROLLBACK; BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT zone FROM parcels WHERE id = 1
3
a> ALTER TABLE parcels DROP zone
b> INSERT INTO hubs VALUES (4); COMMIT
ERROR 40001
b> ROLLBACK

# Like any reader, it cannot undo what a migration has done to the rows that it read.
b> BEGIN; SELECT n FROM parcels WHERE id = 1
111
b> SELECT n FROM parcels WHERE id = 8
8
a> BEGIN; ALTER TABLE parcels SET (fillfactor = 90); UPDATE parcels SET n = 80 WHERE id = 8; COMMIT
b> UPDATE parcels SET n = 8 WHERE id = 8; COMMIT
ERROR 40001

# A holder's writes wait for a change that is under way.
a> BEGIN; ALTER TABLE parcels ADD weight int CHECK (n < 500)
b> UPDATE parcels SET label = 'one' WHERE id = 1 RETURNING *
WAITS
d> BEGIN
d> UPDATE parcels SET n = 600 WHERE id = 2
WAITS
a> UPDATE parcels SET weight = 9 WHERE id = 9; COMMIT
b resumes
1|111|one|sent|0|held|NULL
d resumes
ERROR 23514
d> ROLLBACK

# If the change then wants that holder's row, it is the one to fail.
a> BEGIN; ALTER TABLE parcels ADD height int
b> UPDATE parcels SET label = 'two' WHERE id = 1
WAITS
a> UPDATE parcels SET height = 1
ERROR 40P01
b resumes
AFFECTS 1
a> ROLLBACK

# A lease that has ended stays fenced.
a> SELECT lease_revoke('parcels', 2) IS NOT NULL
t
a> ALTER TABLE parcels ADD depth int
d> UPDATE parcels SET depth = 1 WHERE id = 2
ERROR 55L01

# All other changes wait for the holder, whose writes go on meanwhile.
a> ALTER TABLE parcels ADD drawn float8 DEFAULT random()
WAITS
b> UPDATE parcels SET n = 1 WHERE id = 1
AFFECTS 1
b> SELECT lease_release() > 0
t
a resumes
b> SELECT lease_acquire('parcels', 1, ttl => '10 min') > 0
t
a> SET lock_timeout = '50 ms'
a> ALTER TABLE parcels ALTER n TYPE bigint
ERROR 55P03
a> ALTER TABLE parcels ADD serial serial
ERROR 55P03
a> ALTER TABLE parcels ADD twice int GENERATED ALWAYS AS (2 * n) STORED
ERROR 55P03
a> ALTER TABLE parcels DROP CONSTRAINT parcels_pkey
ERROR 55P03
a> ALTER TABLE parcels RENAME TO boxes
ERROR 55P03
a> TRUNCATE parcels
ERROR 55P03
a> DROP TABLE parcels
ERROR 55P03
a> BEGIN; LOCK TABLE parcels
ERROR 55P03
