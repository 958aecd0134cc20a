a> CREATE TABLE seats (id int PRIMARY KEY, price int, holder text); CREATE SEQUENCE tickets
a> INSERT INTO seats SELECT n, 10 - n FROM generate_series(1, 5) n

# A call that acts is made after the sort, and for no row past the limit.
a> SELECT id, nextval('tickets') FROM seats ORDER BY price LIMIT 2
5|1
4|2
a> SELECT id, nextval('tickets') FROM seats ORDER BY id LIMIT 1 OFFSET 2
3|5
a> WITH issued AS (SELECT nextval('tickets') FROM seats) SELECT * FROM issued LIMIT 1
6
a> BEGIN; DECLARE issue CURSOR FOR SELECT nextval('tickets') FROM seats; FETCH 1 FROM issue; COMMIT
7

# It is made once however often its value is read, and also if that is never.
a> SELECT n, n FROM (SELECT nextval('tickets') AS n) s
8|8
a> WITH one AS (SELECT nextval('tickets') AS n) SELECT * FROM one a, one b
9|9
a> SELECT count(*) FROM (SELECT nextval('tickets') FROM seats) s; SELECT currval('tickets')
5
14

# No lease is acquired for a row that OFFSET skips.
a> SELECT lease_acquire('seats', id) > 0 FROM seats ORDER BY id LIMIT 1 OFFSET 3; SELECT lease_release()
t
1

# What is read beside an acquire shows all that was saved before the grant.
a> BEGIN; UPDATE seats SET holder = 'ann' WHERE id = 1
b> WITH mine AS (SELECT lease_acquire('seats', 1, wait => '1min')) SELECT holder FROM seats, mine WHERE id = 1
WAITS
a> COMMIT
b resumes
ann
b> SELECT lease_release()
1

# Once the statement has read rows, it keeps their snapshot. If that hides a write to a leased row that it reads again, it fails.
a> CREATE TABLE fares (id int PRIMARY KEY, paid int); INSERT INTO fares VALUES (1, 0)
a> BEGIN; UPDATE seats SET holder = 'bob' WHERE id = 1; UPDATE seats SET price = price WHERE id = 2; UPDATE fares SET paid = 5
b> SELECT holder, paid FROM (SELECT id, holder, lease_acquire('seats', id + 1, wait => '1min') FROM seats WHERE id = 1) s JOIN fares USING (id)
WAITS
a> COMMIT
b resumes
ann|0
b> SELECT lease_release()
1
a> BEGIN; UPDATE seats SET holder = 'ann' WHERE id = 1
b> SELECT holder FROM (SELECT id, lease_acquire('seats', id, wait => '1min') FROM fares) f JOIN seats USING (id)
WAITS
a> COMMIT
b resumes
ERROR 40001
b> SELECT holder FROM (SELECT id, lease_acquire('seats', id, wait => '1min') FROM fares) f JOIN seats USING (id); SELECT lease_release()
ann
1

# Where it would run an unpredictable number of times, it is refused.
a> SELECT CASE WHEN id > 9 THEN (SELECT lease_acquire('seats', 1)) END FROM seats
ERROR 0A000
a> SELECT lease_acquire('seats', id) FROM seats ORDER BY 1 LIMIT 1
ERROR 0A000
a> UPDATE seats SET price = 0 WHERE id = nextval('tickets')
ERROR 0A000

# A bad constant uses up no value.
a> INSERT INTO seats VALUES (nextval('tickets'), 1), (20, 3000000000)
ERROR 22003
a> INSERT INTO seats VALUES (nextval('tickets'), 3000000000)
ERROR 22003
a> SELECT nextval('tickets')
15

# Functions that only tell a fact work in lookups and writes as they do in queries.
a> UPDATE seats SET holder = current_user WHERE id = 2 AND current_user <> '' RETURNING holder, format_type(23, NULL)
leasegrid|integer
a> SELECT id FROM seats WHERE id < 9 AND id > 0 AND holder = current_user FOR UPDATE
2

# A cursor reports a value that cannot be computed when it is fetched.
a> BEGIN; DECLARE shares CURSOR FOR SELECT 6 / (3 - id) FROM seats ORDER BY id; FETCH 2 FROM shares
3
6
a> DECLARE worse CURSOR FOR SELECT price / 0 FROM seats ORDER BY price
a> FETCH 1 FROM worse
ERROR 22012
a> ROLLBACK

# A subquery in a branch is tried first, but not before the lease that it is read under.
a> CREATE TABLE tried (id int PRIMARY KEY, v int); INSERT INTO tried VALUES (1, 1)
a> BEGIN; UPDATE tried SET v = 2
b> SELECT CASE WHEN token > 0 THEN (SELECT v + 0 FROM tried WHERE id = 1) END
  FROM (SELECT lease_acquire('tried', 1, wait => '1 min', attach => false) AS token) granted
WAITS
a> COMMIT
b resumes
2
a> INSERT INTO tried VALUES (2, 0) RETURNING coalesce(NULL, (SELECT sum(1 / v) FROM tried))
0
