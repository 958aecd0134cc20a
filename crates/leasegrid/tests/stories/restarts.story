a> CREATE TABLE t (id int PRIMARY KEY, n int); CREATE TABLE other (id int PRIMARY KEY); INSERT INTO t VALUES (1, 0)

# CREATE TABLE AS starts again when its row has moved, and its transaction keeps what it had written.
a> BEGIN; UPDATE t SET id = 2 WHERE id = 1
b> BEGIN; INSERT INTO other VALUES (1)
b> CREATE TABLE moved AS SELECT id FROM t WHERE n = 0 FOR UPDATE
WAITS
a> COMMIT
b resumes
b> COMMIT
c> SELECT moved.id, other.id FROM moved, other
2|1
