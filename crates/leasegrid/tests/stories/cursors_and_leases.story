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

# A cursor with no rows hides a new one too, until it has reported its end.
a> BEGIN; DECLARE told CURSOR FOR SELECT id FROM t JOIN other USING (id) WHERE id > 10
a> DECLARE untold CURSOR FOR SELECT id FROM t JOIN other USING (id) WHERE id > 10; FETCH told
b> INSERT INTO t VALUES (11, 0); INSERT INTO other VALUES (11)
a> SELECT lease_acquire('t', 11, ttl => '1 min') > 0; FETCH told
t
a> FETCH untold
ERROR 40001
a> ROLLBACK; SELECT lease_release()
1

# A lock keeps none of the rows that it did not find.
b> SELECT lease_acquire('t', 12, ttl => '1 min') > 0
t
a> SELECT count(*), lease_acquire('t', 12, wait => '1 min') FROM (SELECT FROM t WHERE n = 12 FOR UPDATE) found
WAITS
b> INSERT INTO t VALUES (12, 12) RETURNING lease_release()
1
a resumes
ERROR 40001
b> SELECT lease_acquire('t', 12, ttl => '1 min') > 0
t
a> SELECT (SELECT n FROM t WHERE id = 12 FOR UPDATE SKIP LOCKED), lease_acquire('t', 12, wait => '1 min')
WAITS
b> UPDATE t SET n = 13 WHERE id = 12 RETURNING lease_release()
1
a resumes
ERROR 40001

# A lost lease fails a FETCH of its row until it is released, whether it is older or younger than the cursor.
a> SELECT lease_acquire('t', 2, ttl => '1 min') > 0
t
a> DECLARE c CURSOR WITH HOLD FOR SELECT id FROM t ORDER BY id; DECLARE d CURSOR WITH HOLD FOR SELECT id FROM t ORDER BY id
a> DECLARE apart CURSOR WITH HOLD FOR SELECT id FROM t WHERE id > 5 ORDER BY id
b> SELECT lease_revoke('t', 2)
t
a> FETCH 2 FROM c
ERROR 55L01
a> FETCH apart; SELECT lease_release()
6
0
a> FETCH d; SELECT lease_acquire('t', 3, ttl => '1 min') > 0
1
t
b> SELECT lease_revoke('t', 3)
t
a> FETCH d
2
a> FETCH d
ERROR 55L01
a> SELECT lease_release(), lease_release('t', 7, {pooled}); CLOSE ALL
0|t

# A shared lease that overlaps another counts like any.
b> SELECT lease_acquire('t', 1, mode => 'shared', ttl => '1 min', attach => false)
= one
a> BEGIN; SELECT lease_use('t', 1, {one}); DECLARE c CURSOR FOR SELECT n FROM t WHERE id = 5
t
b> UPDATE t SET n = 55 WHERE id = 5
b> SELECT lease_acquire_range('t', 1, 20, mode => 'shared', ttl => '1 min', attach => false)
= several
a> SELECT lease_use('t', 5, {several}); SAVEPOINT s
t
a> UPDATE t SET n = 0 WHERE id = 5
ERROR 55000
a> ROLLBACK TO s; INSERT INTO t VALUES (15, 0)
ERROR 55000
a> ROLLBACK TO s; FETCH c
ERROR 40001
a> ROLLBACK; SELECT lease_release('t', 1, {one}), lease_release('t', 5, {several})
t|t

# The lost lease of a row that it has passed does not stop a walk, unless later results may show that row.
a> CREATE TABLE jobs (kind text, id int, n int, PRIMARY KEY (kind, id)); INSERT INTO jobs SELECT 'x', g, g FROM generate_series(1, 3000) g
a> DECLARE walk CURSOR WITH HOLD FOR SELECT id, kind FROM jobs ORDER BY n; FETCH walk
1|x
a> DECLARE keyless CURSOR WITH HOLD FOR SELECT n FROM jobs
a> DECLARE twice CURSOR WITH HOLD FOR SELECT x.kind, x.id, y.n FROM jobs x JOIN jobs y ON y.id = x.id - 1 ORDER BY x.id
a> SELECT lease_acquire('jobs', ('x', 1), ttl => '1 min') > 0, lease_acquire('jobs', ('x', 2999), ttl => '1 min') > 0
t|t
a> BEGIN; DECLARE lazy CURSOR FOR SELECT * FROM jobs WHERE kind = 'x' AND id > 1 ORDER BY id; SELECT lease_acquire('jobs', ('x', 2998), ttl => '1 min') > 0
t
b> SELECT lease_revoke('jobs', ('x', 2998))
t
a> MOVE ALL IN lazy
ERROR 55L01
a> ROLLBACK
b> SELECT lease_revoke('jobs', ('x', 1))
t
a> FETCH walk
2|x
a> FETCH keyless
ERROR 55L01
a> FETCH twice
ERROR 55L01
a> MOVE ALL IN walk
ERROR 55L01
