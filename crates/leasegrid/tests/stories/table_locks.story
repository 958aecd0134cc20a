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
