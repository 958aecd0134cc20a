a> CREATE TABLE parents (id int PRIMARY KEY, n int, code int UNIQUE); INSERT INTO parents VALUES (1, 0, 1), (2, 0, 2), (3, 0, 3)
a> CREATE TABLE children (id int PRIMARY KEY, parent int REFERENCES parents)

# At SERIALIZABLE it is as strong as a plain read: of a key, a range and through an index.
a> BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT n FROM parents WHERE id = 1 FOR KEY SHARE
0
a> SELECT n FROM parents WHERE id BETWEEN 5 AND 9 FOR KEY SHARE; SELECT n FROM parents WHERE code = 2 FOR KEY SHARE
0
b> UPDATE parents SET n = 0 WHERE id = 1
WAITS
c> BEGIN; INSERT INTO parents VALUES (6, 0, 6); ROLLBACK
WAITS
d> UPDATE parents SET n = 0 WHERE id = 2
WAITS
a> COMMIT
b resumes
c resumes
d resumes

# Its rows are of one moment, though a writer changes one that it has passed. They show what it has waited for.
a> BEGIN; SELECT n FROM parents WHERE id = 3 FOR UPDATE
0
b> SELECT (SELECT n FROM parents WHERE id = 1 FOR KEY SHARE), (SELECT n FROM parents WHERE id = 3 FOR KEY SHARE)
WAITS
c> SELECT x.n, y.n FROM parents x, parents y WHERE x.id = 1 AND y.id = 3 FOR KEY SHARE
WAITS
d> SELECT id FROM parents WHERE n = 0 FOR KEY SHARE
WAITS
e> SELECT n FROM parents WHERE code = 3 FOR KEY SHARE
WAITS
a> UPDATE parents SET n = id - 2; COMMIT
b resumes
-1|1
c resumes
-1|1
d resumes
2
e resumes
1

# FOR UPDATE under an explicit lease keeps children out, and so does LOCK TABLE.
a> SELECT lease_acquire_range('parents', 1, 3, ttl => '1 min') > 0
t
a> BEGIN; SELECT id FROM parents WHERE id BETWEEN 2 AND 3 FOR UPDATE
2
3
b> INSERT INTO children VALUES (1, 1)
b> INSERT INTO children VALUES (2, 2)
WAITS
a> COMMIT
b resumes
a> BEGIN; LOCK TABLE parents
b> INSERT INTO children VALUES (3, 1)
WAITS
a> COMMIT
b resumes

# It waits for a child's transaction, or skips its parent.
b> BEGIN; INSERT INTO children VALUES (4, 1)
a> SELECT id FROM parents WHERE id = 1 FOR UPDATE NOWAIT
ERROR 55P03
a> SELECT id FROM parents ORDER BY id FOR UPDATE SKIP LOCKED
2
3
a> BEGIN; SELECT id FROM parents WHERE id = 1 FOR UPDATE
WAITS
b> COMMIT
a resumes
1

# Once the lease is lost, that lock holds up nobody.
b> SELECT lease_revoke('parents', 1)
t
b> INSERT INTO children VALUES (5, 1)
a> COMMIT
ERROR 55L01
a> SELECT lease_release()
0

# A cursor shows one moment, and no update of other columns fails it.
a> UPDATE parents SET n = 0
a> BEGIN; DECLARE c CURSOR FOR SELECT n FROM parents ORDER BY id FOR KEY SHARE; FETCH c
0
b> UPDATE parents SET n = id - 2
a> FETCH ALL FROM c; COMMIT
0
0

# A statement that has written starts again without its block, and writes once.
a> CREATE TABLE orders (id int PRIMARY KEY, code int UNIQUE, n int)
a> BEGIN; SELECT n FROM parents WHERE id = 2 FOR UPDATE; UPDATE parents SET n = 7 WHERE id = 2
0
b> BEGIN; INSERT INTO orders VALUES (1, 1, 0)
b> WITH o AS (UPDATE orders SET n = n + 1, code = code + 10 WHERE id = 1) SELECT n FROM parents WHERE id = 2 FOR KEY SHARE
WAITS
a> COMMIT
b resumes
7
b> COMMIT
a> BEGIN; UPDATE parents SET n = 8 WHERE id = 2
b> BEGIN; INSERT INTO orders VALUES (2, 2, 0)
b> WITH o AS (INSERT INTO orders VALUES (3, 3, 0) RETURNING id) SELECT u FROM o, parents p, unnest(ARRAY[p.n]) u WHERE p.id = 2 FOR UPDATE OF p
WAITS
a> COMMIT
b resumes
8
b> COMMIT; SELECT * FROM orders ORDER BY id
1|11|1
2|2|0
3|3|0
