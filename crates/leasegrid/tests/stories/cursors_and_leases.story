a> CREATE TABLE t (id int PRIMARY KEY, n int); CREATE TABLE other (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 9), 0

# A holder's own writes, and those to keys that it has not leased, leave its cursor alone.
a> DECLARE c CURSOR WITH HOLD FOR SELECT id, n FROM t ORDER BY id
b> UPDATE t SET n = 5 WHERE id IN (2, 4); INSERT INTO other VALUES (1)
a> FETCH c; SELECT lease_acquire('t', 1, ttl => '1 min') > 0; SELECT lease_acquire('other', 1, ttl => '1 min') > 0
1|0
t
t
a> UPDATE t SET n = 1 WHERE id = 1
a> FETCH c
2|0

# So does a lease on a changed row, once it is released.
a> SELECT lease_acquire('t', 2, ttl => '1 min') > 0; SELECT n FROM t WHERE id = 2; SELECT lease_release()
t
5
3
a> FETCH c
3|0

# While it is held, the cursor would hide that change.
a> SELECT lease_acquire_range('t', 4, 6, ttl => '1 min') > 0
t
a> FETCH c
ERROR 40001
a> SELECT lease_release(); CLOSE ALL
1

# So it would after a takeover, and from a snapshot that is older than the cursor.
b> SELECT lease_acquire('t', 7, ttl => '1 min', attach => false)
= pooled
a> BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1
1
b> BEGIN; SELECT lease_use('t', 7, {pooled}); UPDATE t SET n = 7 WHERE id = 7; COMMIT
t
a> DECLARE c CURSOR FOR SELECT sum(n) FROM t; SELECT lease_use('t', 7, {pooled})
t
a> FETCH c
ERROR 40001
a> ROLLBACK

# A failed statement leaves a named lease detached, for a later try to find.
a> INSERT INTO other VALUES (1 + 0 * lease_acquire('t', 9, ttl => '1 min', request_id => 'nine'))
ERROR 23505
a> SELECT lease_renew()
0
b> SELECT lease_try_acquire('t', 9) IS NULL
t
a> SELECT lease_acquire('t', 9, ttl => '1 min', request_id => 'nine') > 0; SELECT lease_renew()
t
1

# One that was attached before stays so.
a> INSERT INTO other VALUES (1 + 0 * lease_acquire('t', 9, ttl => '1 min', request_id => 'nine'))
ERROR 23505
a> UPDATE t SET n = 9 WHERE id = 9 RETURNING lease_release()
1
