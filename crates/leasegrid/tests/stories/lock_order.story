# Every writer leases a row before its index entries, so one that waits for a row holds up nobody in an index.
a> CREATE TABLE parts (id int PRIMARY KEY, code int UNIQUE, n int); INSERT INTO parts VALUES (1, 10, 0)

# An upsert on a unique column, whose row has another key than the one that it proposes.
a> BEGIN; SELECT id FROM parts WHERE id = 1 FOR UPDATE
1
b> BEGIN; INSERT INTO parts VALUES (2, 10, 5) ON CONFLICT (code) DO UPDATE SET n = parts.n + 1
WAITS
a> DELETE FROM parts WHERE id = 1; COMMIT
b resumes
b> COMMIT; SELECT * FROM parts
2|10|5

# One that finds no row, behind a change of the index.
a> BEGIN; LOCK TABLE parts
b> BEGIN; INSERT INTO parts VALUES (3, 30, 0) ON CONFLICT (code) DO NOTHING
WAITS
a> REINDEX TABLE parts; COMMIT
b resumes
b> COMMIT; SELECT * FROM parts ORDER BY id
2|10|5
3|30|0

# A lone statement that is a deadlock's victim runs again.
a> BEGIN; SELECT id FROM parts WHERE id = 3 FOR UPDATE
3
b> UPDATE parts SET n = n + 1 WHERE id IN (2, 3)
WAITS
a> UPDATE parts SET n = 0 WHERE id = 2; COMMIT
b resumes
b> SELECT n FROM parts
1
1
