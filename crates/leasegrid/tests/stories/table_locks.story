a> CREATE TABLE t (id int PRIMARY KEY, email text, n int)

# A write that waited behind LOCK TABLE reads what the holder left.
a> BEGIN; LOCK TABLE t IN EXCLUSIVE MODE
b> BEGIN
b> INSERT INTO t SELECT 2, 'ann@x', 0 WHERE NOT EXISTS (SELECT FROM t WHERE email = 'ann@x')
WAITS
c> INSERT INTO t SELECT 3, 'ann@x', 0 WHERE NOT EXISTS (SELECT FROM t WHERE email = 'ann@x')
WAITS
a> INSERT INTO t VALUES (1, 'ann@x', 0); COMMIT
b resumes
AFFECTS 0
b> COMMIT
c resumes
AFFECTS 0

# Also later in its transaction.
a> CREATE TABLE other (id int PRIMARY KEY)
b> BEGIN; INSERT INTO other VALUES (1)
a> BEGIN; LOCK TABLE t
b> UPDATE t SET n = n + 1 WHERE email = 'ann@x'
WAITS
a> DELETE FROM t; INSERT INTO t VALUES (2, 'ann@x', 0); COMMIT
b resumes
AFFECTS 1
b> COMMIT

# It draws its sequence values anew: in one request, when its commit takes its leases, and in a block.
a> CREATE TABLE s (no serial, v int); INSERT INTO s (v) VALUES (0), (0)
a> BEGIN; LOCK TABLE s
b> INSERT INTO s (v) VALUES (1)
WAITS
c> INSERT INTO s (v) VALUES (2), (2)
WAITS
d> BEGIN; INSERT INTO s (v) VALUES (3); COMMIT
WAITS
a> ALTER SEQUENCE s_no_seq RESTART WITH 100; COMMIT
b resumes
c resumes
d resumes
a> SELECT count(DISTINCT no) FROM s WHERE no >= 100
4

# The holder need not have written anything.
a> CREATE TABLE k (id serial PRIMARY KEY, v int); INSERT INTO k (v) VALUES (0)
a> BEGIN; LOCK TABLE k IN SHARE MODE
b> INSERT INTO k (v) VALUES (1) RETURNING id
WAITS
a> SELECT setval('k_id_seq', 50); COMMIT
50
b resumes
51
