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

# It shows the latest of a row that it has waited for, and the others as of its snapshot.
a> BEGIN; SELECT n FROM parents WHERE id = 3 FOR UPDATE
0
b> SELECT (SELECT n FROM parents WHERE id = 1 FOR KEY SHARE), (SELECT n FROM parents WHERE id = 3 FOR KEY SHARE)
WAITS
c> SELECT x.n, y.n FROM parents x, parents y WHERE x.id = 1 AND y.id = 3 FOR KEY SHARE
WAITS
d> SELECT id FROM parents WHERE n = 0 ORDER BY id FOR KEY SHARE
WAITS
e> SELECT n FROM parents WHERE code = 3 FOR KEY SHARE
WAITS
a> UPDATE parents SET n = id - 2; COMMIT
b resumes
0|1
c resumes
0|1
d resumes
1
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

# A cursor leases no row ahead, and passes over one whose referenced key no longer qualifies.
a> CREATE TABLE coded (code int REFERENCES parents (code))
a> BEGIN; DECLARE c CURSOR FOR SELECT id FROM parents WHERE code < 9 ORDER BY id FOR KEY SHARE; FETCH c
1
b> UPDATE parents SET code = 30 WHERE id = 3
a> FETCH ALL FROM c; COMMIT
2

# Each row is the latest if its writer had it FOR UPDATE, though nobody waited. Others are the snapshot's.
a> CREATE TABLE items (id int PRIMARY KEY, n int, code int UNIQUE); CREATE TABLE lines (item int REFERENCES items)
a> INSERT INTO items SELECT g, 0, g FROM generate_series(1, 7) g
b> SELECT n FROM items WHERE id = 2 FOR UPDATE; UPDATE items SET n = 1 WHERE id = 2
0
a> BEGIN; DECLARE c CURSOR FOR SELECT id, n FROM items WHERE n < 9 ORDER BY id FOR KEY SHARE; FETCH c
1|0
b> UPDATE items SET n = 9 WHERE id = 2
b> SELECT count(*) FROM (SELECT FROM items WHERE id IN (3, 4, 7) FOR UPDATE) s; UPDATE items SET n = id + 5 WHERE id IN (3, 4)
3
b> UPDATE items SET n = 5, code = 50 WHERE id = 5
b> BEGIN; SAVEPOINT s; SELECT n FROM items WHERE id = 6 FOR UPDATE; ROLLBACK TO s; UPDATE items SET n = 6 WHERE id IN (6, 7); COMMIT
0
a> FETCH ALL FROM c
2|1
3|8
5|5
6|0
7|0

# It also keeps a unique key that nothing refers to.
b> UPDATE items SET code = 10 WHERE id = 1
WAITS
a> COMMIT
b resumes

# A FOR UPDATE that rejects a written row does not count, nor a MERGE that might have deleted it.
a> UPDATE items SET n = 0
a> BEGIN; DECLARE c CURSOR FOR SELECT id, n FROM items WHERE id < 6 ORDER BY id FOR KEY SHARE; FETCH c
1|0
b> UPDATE items SET n = 2 WHERE id = 2; SELECT id FROM items WHERE id IN (2, 3) AND code = 3 FOR UPDATE; SELECT FROM items WHERE id = 2 AND n < 0 FOR UPDATE; UPDATE items SET n = 1 WHERE id IN (2, 3)
3
b> MERGE INTO items USING (VALUES (4), (5)) s (k) ON id = k WHEN MATCHED AND k = 5 THEN DELETE WHEN MATCHED THEN UPDATE SET n = 1
a> FETCH ALL FROM c; COMMIT
2|0
3|1
4|0

# Nor does a lock that rejects a row before its write, one that comes after it, or one that is undone.
a> CREATE TABLE parts (id int PRIMARY KEY, n int); CREATE TABLE uses (part int REFERENCES parts)
a> INSERT INTO parts SELECT g, 0 FROM generate_series(1, 9) g
a> BEGIN; DECLARE c CURSOR FOR SELECT id, n FROM parts ORDER BY id FOR KEY SHARE; FETCH c
1|0
b> BEGIN; DELETE FROM parts WHERE id = 2 AND n < 0; SELECT id FROM parts WHERE id = 3 AND n < 0 FOR UPDATE SKIP LOCKED
b> SELECT id FROM parts WHERE id IN (4, 5, 8) AND n < -random() ORDER BY id DESC FOR UPDATE
b> SAVEPOINT s; SELECT id FROM parts WHERE id = 5 FOR UPDATE; UPDATE parts SET n = 7 WHERE id = 5; ROLLBACK TO s
5
b> UPDATE parts SET n = 1 WHERE id IN (2, 3, 4, 5, 6, 7)
b> SELECT id FROM parts WHERE id = 6 FOR UPDATE; SELECT id FROM parts WHERE id BETWEEN 7 AND 9 ORDER BY id FOR UPDATE
6
7
8
9
b> UPDATE parts SET n = 1 WHERE id IN (8, 9); COMMIT
a> FETCH ALL FROM c; COMMIT
2|0
3|0
4|0
5|0
6|0
7|0
8|1
9|1
