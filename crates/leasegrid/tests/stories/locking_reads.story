a> CREATE TABLE tasks (id int PRIMARY KEY, rank int); INSERT INTO tasks SELECT n, -n FROM generate_series(1, 4) n
a> CREATE TABLE notes (id int PRIMARY KEY, body text); INSERT INTO notes VALUES (1, 'one'), (2, 'two'), (3, 'three')
b> PREPARE free AS SELECT string_agg(id::text, ' ' ORDER BY id) FROM (SELECT id FROM tasks FOR UPDATE SKIP LOCKED) s

# A limit or a condition outside a locking query stops it.
a> BEGIN; SELECT id FROM (SELECT id FROM tasks ORDER BY id FOR UPDATE) s LIMIT 1 OFFSET 1
2
b> EXECUTE free
3 4
a> ROLLBACK; BEGIN; WITH next AS (SELECT id FROM tasks ORDER BY rank FOR UPDATE SKIP LOCKED) SELECT * FROM next LIMIT 1
4
a> SELECT id FROM (SELECT * FROM tasks FOR UPDATE) s WHERE rank = -2
2
b> EXECUTE free
1 3
a> ROLLBACK; BEGIN; SELECT EXISTS (SELECT FROM tasks ORDER BY id FOR UPDATE)
t
a> WITH unread AS (SELECT * FROM tasks FOR UPDATE) SELECT 1
1
b> EXECUTE free
2 3 4
a> ROLLBACK

# Beyond a join it could not, and one worker would claim every task.
a> SELECT body FROM (SELECT id FROM tasks FOR UPDATE SKIP LOCKED) s JOIN notes USING (id) LIMIT 1
ERROR 0A000

# A cursor leases rows as they are fetched, and passes over those that its transaction has changed since.
a> BEGIN; DECLARE next CURSOR FOR SELECT id FROM tasks WHERE id BETWEEN 1 AND 4 ORDER BY id FOR UPDATE
b> EXECUTE free
1 2 3 4
a> FETCH 1 FROM next
1
b> EXECUTE free
2 3 4
a> UPDATE tasks SET rank = 0 WHERE id = 2; FETCH 1 FROM next
3
b> EXECUTE free
4
a> ROLLBACK

# A locking query sees WITH queries, and leases none of their rows. The table that is written is never one.
a> BEGIN; WITH tasks AS (SELECT id * 10 AS id FROM tasks WHERE id < 3) SELECT id FROM tasks ORDER BY id FOR UPDATE
10
20
b> EXECUTE free
1 2 3 4
a> WITH short AS (SELECT id FROM notes WHERE length(body) = 3),
     mine AS (SELECT id FROM tasks JOIN short USING (id) FOR UPDATE)
   SELECT count(*) FROM mine
2
b> EXECUTE free
3 4
a> WITH tasks AS (SELECT 3 AS id) DELETE FROM notes WHERE id IN (SELECT id FROM tasks FOR SHARE) RETURNING body
three
a> WITH notes AS (SELECT 1 AS id) DELETE FROM notes WHERE id NOT IN (SELECT id FROM notes) RETURNING body
two
a> ROLLBACK

# Each table takes the strongest lock that names it.
a> BEGIN; SELECT body FROM tasks JOIN notes USING (id) WHERE id = 1 FOR SHARE FOR UPDATE OF tasks
one
b> SELECT body FROM notes WHERE id = 1 FOR SHARE NOWAIT
one
b> SELECT id FROM tasks WHERE id = 1 FOR SHARE NOWAIT
ERROR 55P03
a> ROLLBACK

# A worker's claim is two lookups, and a view is no obstacle to one.
a> EXPLAIN UPDATE tasks SET rank = 0 WHERE id IN (SELECT id FROM tasks ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED)
Run first
  Lease rows
  Lookup on tasks using tasks_pkey: in key order
UPDATE on tasks
Lookup on tasks using tasks_pkey: by key
a> CREATE VIEW ranks AS SELECT id AS task, -rank AS rank FROM tasks; EXPLAIN SELECT rank FROM ranks WHERE task = 2
Lookup on tasks using tasks_pkey: by key

# What cannot be locked is named.
a> SELECT * FROM tasks LEFT JOIN notes USING (id) FOR UPDATE
ERROR 0A000
a> SELECT count(*) FROM tasks FOR UPDATE
ERROR 0A000
a> SELECT (SELECT rank FROM tasks WHERE id = notes.id FOR UPDATE) FROM notes
ERROR 0A000
a> WITH RECURSIVE up (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM up WHERE n < 3 FOR UPDATE) SELECT * FROM up
ERROR 0A000
a> CREATE VIEW claiming AS SELECT * FROM tasks FOR UPDATE
ERROR 0A000
a> SELECT * FROM tasks t FOR UPDATE OF tasks
ERROR 42P01
a> UPDATE tasks SET rank = n FROM generate_series(1, tasks.id) n
ERROR 42P10
a> DELETE FROM tasks RETURNING old.id
ERROR 0A000
