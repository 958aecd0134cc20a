a> CREATE TABLE purses (id int PRIMARY KEY, coins int, tag text UNIQUE); INSERT INTO purses VALUES (1, 10, 'x'), (2, 20, 'y')

# At REPEATABLE READ a savepoint does not make a conflict go away, however it was first met.
a> BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT sum(coins) FROM purses; SAVEPOINT s
30
b> UPDATE purses SET coins = 11 WHERE id = 1; DELETE FROM purses WHERE id = 2; INSERT INTO purses VALUES (3, 30, 'z')
a> SELECT coins FROM purses WHERE id = 1 FOR SHARE
ERROR 40001
a> ROLLBACK TO s; SELECT coins FROM purses WHERE id = 1 FOR SHARE
ERROR 40001
a> ROLLBACK TO s; UPDATE purses SET coins = coins + 1 WHERE id = 1
ERROR 40001
a> ROLLBACK TO s; UPDATE purses SET coins = coins + 1 WHERE id = 1
ERROR 40001
a> ROLLBACK TO s; DELETE FROM purses WHERE id IN (2, 4)
ERROR 40001
a> ROLLBACK TO s; DELETE FROM purses WHERE id = 2
ERROR 40001
a> ROLLBACK TO s; INSERT INTO purses VALUES (5, 0, 'z') ON CONFLICT (tag) DO UPDATE SET coins = 0
ERROR 40001
a> ROLLBACK TO s; INSERT INTO purses VALUES (5, 0, 'z') ON CONFLICT (tag) DO UPDATE SET coins = 0
ERROR 40001

# A key that was leased beside a changed one is still free of conflict.
a> ROLLBACK TO s; INSERT INTO purses VALUES (4, 40, 'w'); COMMIT; SELECT id, coins FROM purses ORDER BY id
1|11
3|30
4|40

# An index that the transaction builds has the latest rows, and its lookups still see the snapshot.
a> BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM purses
3
b> UPDATE purses SET coins = 31 WHERE id = 3
a> CREATE INDEX by_coins ON purses (coins); ALTER TABLE purses ADD UNIQUE (coins, tag)
a> SELECT id FROM purses WHERE coins = 30; SELECT id FROM purses WHERE coins = 31 AND tag = 'z'
3
a> CREATE TABLE found AS SELECT id FROM purses WHERE coins = 30; SELECT * FROM found
3
a> UPDATE purses SET coins = 41 WHERE coins = 40; COMMIT; SELECT id FROM purses WHERE coins IN (31, 41) ORDER BY coins
3
4

# A savepoint does not bring back an explicit lease.
a> SELECT lease_acquire('purses', 1, ttl => '1 min') > 0; BEGIN; SAVEPOINT s; UPDATE purses SET coins = 0 WHERE id = 1
t
b> SELECT lease_revoke('purses', 1)
t
a> ROLLBACK TO s; UPDATE purses SET coins = 0 WHERE id = 1
ERROR 55L01
a> ROLLBACK; SELECT lease_release()
0

# Every wait for a lease shows, also a SERIALIZABLE read's and a change of definition's.
a> BEGIN; UPDATE purses SET coins = 12 WHERE id = 1
b> BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT sum(coins) FROM purses
WAITS
c> ALTER TABLE purses ADD COLUMN note text
WAITS
d> SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'
2
a> COMMIT
b resumes
84
b> COMMIT
c resumes
