# Session a always holds a lease that has run out. Whatever happens to the table, its keys stay refused.
b> CREATE TABLE crates (id int PRIMARY KEY, state text, kg int); INSERT INTO crates VALUES (1, 'new', 0), (2, 'new', 0)
a> SELECT lease_acquire('crates', 1, ttl => '50ms')
= token

# Copied, twice before a notices.
b> ALTER TABLE crates ALTER kg TYPE bigint
b> ALTER TABLE crates ADD COLUMN seal uuid DEFAULT gen_random_uuid(), ALTER id TYPE bigint
a> UPDATE crates SET state = 'stale' WHERE id = 1
ERROR 55L01
a> BEGIN; DELETE FROM crates WHERE kg = 0
ERROR 55L01
a> ROLLBACK; SELECT count(*) FROM crates
ERROR 55L01
a> UPDATE crates SET state = 'free' WHERE id = 2
AFFECTS 1
a> SELECT lease_renew({token})
ERROR 55L01
a> SELECT lease_renew()
ERROR 55L01

# Emptied. The holder cannot empty or change it either.
b> TRUNCATE crates
a> INSERT INTO crates VALUES (1, 'stale', 0)
ERROR 55L01
a> TRUNCATE crates
ERROR 55L01
a> DROP TABLE crates
ERROR 55L01

# Renamed, and later another table takes the name.
b> ALTER TABLE crates RENAME TO boxes
a> INSERT INTO boxes VALUES (1, 'stale', 0)
ERROR 55L01
b> CREATE TABLE crates (id int PRIMARY KEY, state text, kg int)
a> INSERT INTO crates VALUES (1, 'stale', 0)
ERROR 55L01

# Dropped and made again. Acquiring the key again lifts its fence.
b> DROP TABLE crates, boxes
a> SELECT 1
1
b> CREATE TABLE crates (id int PRIMARY KEY, state text, kg int)
a> INSERT INTO crates VALUES (1, 'stale', 0)
ERROR 55L01
a> SELECT lease_acquire('crates', 1, ttl => '1 min') > {token}; INSERT INTO crates VALUES (1, 'held', 7)
t
a> ALTER TABLE crates ADD COLUMN note text
ERROR 55000
a> SELECT lease_release()
1

# Swapped for a table that was prepared beside it.
a> SELECT lease_acquire('crates', 1, ttl => '50ms') > 0
t
b> CREATE TABLE next (id int PRIMARY KEY, state text, kg int); INSERT INTO next VALUES (1, 'new', 7), (2, 'new', 8)
b> ALTER TABLE crates RENAME TO former; ALTER TABLE next RENAME TO crates
a> UPDATE crates SET state = 'stale' WHERE id = 1
ERROR 55L01
a> UPDATE former SET state = 'stale' WHERE id = 1
ERROR 55L01
a> SELECT lease_release()
0

# With another key, any row may be the one that was leased, until each lost lease is released.
a> SELECT lease_acquire('crates', 1, ttl => '50ms')
= one
a> SELECT lease_acquire('crates', 2, ttl => '50ms')
= two
b> ALTER TABLE crates DROP CONSTRAINT next_pkey, ADD PRIMARY KEY (kg)
a> UPDATE crates SET state = 'stale' WHERE kg = 7
ERROR 55L01
a> SELECT lease_release({one})
f
a> UPDATE crates SET state = 'stale' WHERE kg = 8
ERROR 55L01
a> SELECT lease_release({two}); UPDATE crates SET state = 'free' WHERE kg = 8
f

# A transaction that borrowed the lease before the copy.
b> CREATE TABLE docks (id int PRIMARY KEY, state text); INSERT INTO docks SELECT n, 'new' FROM generate_series(1, 9) n
b> SELECT lease_acquire('docks', 1, attach => false, ttl => '1 min')
= pooled
a> BEGIN; SELECT lease_use('docks', 1, {pooled})
t
b> SELECT lease_revoke('docks', 1); ALTER TABLE docks ALTER state TYPE varchar
t
a> UPDATE docks SET state = 'stale' WHERE id = 1
ERROR 55L01
a> ROLLBACK; SELECT state FROM docks WHERE id = 1
new

# Part of a lost range comes back, attached or not. The rest stays lost.
a> SELECT lease_acquire_range('docks', 1, 10, ttl => '1 min')
= range
b> SELECT lease_revoke('docks', 5)
t
a> SELECT lease_acquire('docks', 2, ttl => '1 min')
= part
a> SELECT lease_acquire('docks', 4, attach => false, ttl => '1 min') > 0; UPDATE docks SET state = 'held' WHERE id = 2
t
a> UPDATE docks SET state = 'stale' WHERE id = 3
ERROR 55L01
a> SELECT lease_release({part})
t
a> UPDATE docks SET state = 'stale' WHERE id = 1
ERROR 55L01

# Borrowing another's lease on a lost key lifts the fence only for that transaction.
b> SELECT lease_acquire('docks', 9, attach => false, ttl => '1 min')
= lent
a> BEGIN; SELECT lease_use('docks', 9, {lent}); UPDATE docks SET state = 'lent' WHERE id = 9; SELECT lease_release({lent}); COMMIT
t
t
a> UPDATE docks SET state = 'stale' WHERE id = 9
ERROR 55L01
a> SELECT lease_release('docks', 1, {range}); SELECT id, state FROM docks WHERE state <> 'new' ORDER BY id
f
2|held
9|lent

# A release by a key that the lease does not cover releases nothing.
a> SELECT lease_acquire('docks', 7, ttl => '1 min')
= seven
a> SELECT lease_release('docks', 8, {seven}), lease_renew()
f|1

# A pool's reset detaches a lease, and does not end it.
a> DISCARD ALL
a> SELECT lease_renew(), lease_renew('docks', 7, {seven}), lease_revoke('docks', 7)
0|t|t
a> SELECT state FROM docks WHERE id = 7
new
a> UPDATE docks SET state = 'free' WHERE id = 7; DISCARD ALL
ERROR 25001
# Only a reset that succeeds frees the connection of a lease that it has lost.
a> SELECT lease_acquire('docks', 7, ttl => '1 min') > {seven}, lease_revoke('docks', 7)
t|t
a> BEGIN; DISCARD ALL
ERROR 25001
a> ROLLBACK; UPDATE docks SET state = 'stale' WHERE id = 7
ERROR 55L01
a> DISCARD ALL
a> SELECT state FROM docks WHERE id = 7
new

# No way of changing rows gets round require_lease.
b> CREATE TABLE guarded WITH (require_lease = true) AS SELECT 1 AS id, 5 AS kg
b> ALTER TABLE guarded ADD PRIMARY KEY (id), ALTER kg TYPE bigint USING kg::bigint
b> TRUNCATE guarded
ERROR 55000
b> ALTER TABLE guarded ALTER kg TYPE int USING 0
ERROR 55000
b> ALTER TABLE guarded ADD COLUMN note text; INSERT INTO guarded VALUES (2, 0)
ERROR 55000
b> UPDATE guarded SET kg = 0 WHERE id = 1; ALTER TABLE guarded RESET (require_lease)
ERROR 55000
b> DELETE FROM guarded; ALTER TABLE guarded ADD COLUMN note text
ERROR 55000
b> BEGIN ISOLATION LEVEL REPEATABLE READ; ALTER TABLE guarded ALTER kg TYPE int; COMMIT
b> SELECT * FROM guarded
1|5
b> ALTER TABLE guarded RESET (require_lease); TRUNCATE guarded; ALTER TABLE guarded SET (require_lease = true)
