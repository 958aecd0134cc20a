# At REPEATABLE READ an index shows what a scan does.
a> CREATE TABLE crates (id int PRIMARY KEY, dock int, seal int UNIQUE); CREATE INDEX ON crates (dock)
a> INSERT INTO crates SELECT n, n * 10, n * 100 FROM generate_series(1, 1000) n
a> PREPARE at_dock AS SELECT id, dock FROM crates WHERE dock = 10

# The snapshot's entry of a deleted row does not lead to the row that has since filled its key. No read could show both.
a> BEGIN ISOLATION LEVEL REPEATABLE READ; EXECUTE at_dock
1|10
b> DELETE FROM crates WHERE id = 1
a> INSERT INTO crates VALUES (1, 777, 7)
a> SAVEPOINT s; EXECUTE at_dock
ERROR 40001
a> ROLLBACK TO s; SELECT id, dock FROM crates WHERE dock = 10
ERROR 40001
a> ROLLBACK TO s; SELECT id FROM crates WHERE seal = 100
ERROR 40001
a> ROLLBACK TO s; SELECT min(dock) FROM crates
ERROR 40001
a> ROLLBACK TO s; DELETE FROM crates WHERE dock = 10
ERROR 40001
a> ROLLBACK TO s; SELECT id FROM crates WHERE dock = 10 ORDER BY dock LIMIT 1 FOR UPDATE
ERROR 40001
a> ROLLBACK TO s; COMMIT; SELECT dock FROM crates WHERE id = 1
777

# A unique value that is filled again does not hide the snapshot's row, even once the new row has gone.
a> BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT id FROM crates WHERE seal = 200
2
b> UPDATE crates SET seal = 201 WHERE id = 2
a> INSERT INTO crates VALUES (2000, 0, 200)
a> SELECT id FROM crates WHERE seal BETWEEN 199 AND 200 ORDER BY id
2
2000
a> DELETE FROM crates WHERE id = 2000; SELECT id FROM crates WHERE seal = 200
2
a> COMMIT

# A lease's holder is not let miss a write that was saved before its grant.
a> BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT id FROM crates WHERE dock = 5
b> UPDATE crates SET dock = 5 WHERE id = 3
a> SELECT lease_acquire('crates', 3, ttl => '1 min') > 0
t
a> SAVEPOINT before; SELECT id FROM crates WHERE dock = 5
ERROR 40001
a> ROLLBACK TO before; SELECT id FROM crates WHERE dock = 5 ORDER BY dock LIMIT 1 FOR UPDATE
ERROR 40001
a> ROLLBACK; SELECT id FROM crates WHERE dock = 5
3

# A table's copy has the latest rows. If its snapshot does not, the transaction can neither see nor overwrite them.
a> CREATE TABLE copied (id int PRIMARY KEY, code int UNIQUE, n int); INSERT INTO copied VALUES (1, 1, 0), (2, 2, 0)
a> BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT n FROM copied WHERE id = 1
0
b> UPDATE copied SET n = 10 WHERE id = 1
a> ALTER TABLE copied ALTER n TYPE bigint; ALTER TABLE copied ALTER code TYPE bigint; SAVEPOINT s
a> UPDATE copied SET n = 1 WHERE id = 1
ERROR 40001
a> ROLLBACK TO s; DELETE FROM copied WHERE code = 1
ERROR 40001
a> ROLLBACK TO s; INSERT INTO copied VALUES (9, 1, 1) ON CONFLICT (code) DO UPDATE SET n = 1
ERROR 40001
a> ROLLBACK TO s; SELECT n FROM copied WHERE id = 1
ERROR 40001
a> ROLLBACK TO s; SELECT sum(n) FROM copied
ERROR 40001
a> ROLLBACK TO s; INSERT INTO copied VALUES (3, 3, 0); COMMIT; SELECT sum(n), count(*) FROM copied
10|3

# A deleted row counts too.
a> BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM copied
3
b> DELETE FROM copied WHERE id = 3
a> ALTER TABLE copied ALTER n TYPE numeric; SELECT count(*) FROM copied
ERROR 40001

# With no such change, it goes on.
a> ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; UPDATE copied SET n = 1 WHERE id = 2
a> ALTER TABLE copied ALTER n TYPE numeric; UPDATE copied SET n = n + 1; COMMIT; SELECT sum(n) FROM copied
13
