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

# An insert with a drawn key asks for its index entries only once it is in the table.
a> CREATE TABLE notes (id serial PRIMARY KEY, code int UNIQUE, n int); CREATE INDEX ON notes (n)
a> BEGIN; LOCK TABLE notes
b> BEGIN; INSERT INTO notes (code, n) VALUES (1, 1)
WAITS
a> REINDEX TABLE notes; COMMIT
b resumes
AFFECTS 1
b> COMMIT

# ORDER BY says in which order rows are leased: by key, by range, by another column, and over a join.
a> CREATE TABLE seats (id int PRIMARY KEY, rank int); INSERT INTO seats VALUES (1, 3), (2, 2), (3, 1)
a> BEGIN; SELECT id FROM seats WHERE id = 2 FOR UPDATE
2
b> BEGIN; SELECT id FROM seats WHERE id IN (1, 2, 3) ORDER BY id DESC FOR UPDATE
WAITS
a> SELECT id FROM seats WHERE id = 1 FOR UPDATE; COMMIT
1
b resumes
3
2
1
b> COMMIT
a> BEGIN; SELECT id FROM seats WHERE id = 2 FOR UPDATE
2
b> BEGIN; SELECT id FROM seats WHERE id BETWEEN 1 AND 3 ORDER BY id DESC FOR UPDATE
WAITS
a> SELECT id FROM seats WHERE id = 1 FOR UPDATE; COMMIT
1
b resumes
3
2
1
b> COMMIT
a> BEGIN; SELECT id FROM seats WHERE id = 2 FOR UPDATE
2
b> BEGIN; SELECT id FROM seats ORDER BY rank FOR UPDATE
WAITS
a> SELECT id FROM seats WHERE id = 1 FOR UPDATE; COMMIT
1
b resumes
3
2
1
b> COMMIT
a> BEGIN; SELECT id FROM parts WHERE id = 2 FOR UPDATE
2
b> BEGIN; SELECT id FROM seats JOIN parts USING (id) ORDER BY id FOR UPDATE
WAITS
a> SELECT id FROM seats WHERE id = 3 FOR UPDATE; COMMIT
3
b resumes
2
3
b> COMMIT
