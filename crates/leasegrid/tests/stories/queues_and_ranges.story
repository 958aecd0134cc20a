a> CREATE TABLE tasks (id int PRIMARY KEY, state text, due int); CREATE INDEX ON tasks (state, due)
a> INSERT INTO tasks SELECT n, 'ready', 1000 - n FROM generate_series(1, 300) n

# Workers pass over what others hold, in the order of the index, also when that is more than one request names.
a> BEGIN; SELECT min(id) FROM (SELECT id FROM tasks WHERE state = 'ready' ORDER BY due LIMIT 100 FOR UPDATE SKIP LOCKED) held
201
b> BEGIN; SELECT id FROM tasks WHERE state = 'ready' ORDER BY due LIMIT 2 FOR UPDATE SKIP LOCKED
200
199
c> SELECT count(*) FROM leasegrid.leases WHERE table_name = 'tasks'
102

# A worker finds its own rows again, as it has changed them.
b> UPDATE tasks SET due = 1 WHERE id = 199; UPDATE tasks SET state = 'done' WHERE id = 200
b> SELECT id, due FROM tasks WHERE state = 'ready' ORDER BY due LIMIT 2 FOR UPDATE SKIP LOCKED
199|1
198|802
b> COMMIT
c> SELECT id FROM tasks WHERE state = 'ready' ORDER BY due LIMIT 1 FOR UPDATE SKIP LOCKED
199
a> COMMIT

# Behind a pile of finished tasks, a new first one is seen at once.
a> UPDATE tasks SET state = 'done' WHERE id > 3
b> SELECT id FROM tasks WHERE state = 'ready' ORDER BY due LIMIT 1 FOR UPDATE SKIP LOCKED
3
a> UPDATE tasks SET state = 'ready' WHERE id = 250
b> SELECT id FROM tasks WHERE state = 'ready' ORDER BY due LIMIT 1 FOR UPDATE SKIP LOCKED
250

# SERIALIZABLE leases the part of an index that it reads, and no more.
a> CREATE TABLE loads (id int PRIMARY KEY, truck int, kg int); CREATE INDEX ON loads (truck)
a> INSERT INTO loads SELECT 10 * n, n % 2000, 1 FROM generate_series(1, 10000) n
a> BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT sum(kg) FROM loads WHERE truck = 7
5
b> INSERT INTO loads VALUES (50001, 8, 1)
b> INSERT INTO loads VALUES (50002, 7, 1)
WAITS
a> COMMIT
b resumes

# Under a limit that ends where it stopped, in either direction.
a> BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT id FROM loads ORDER BY id LIMIT 2
10
20
a> SELECT max(truck) FROM loads
1999
b> INSERT INTO loads VALUES (50003, 1000, 1)
b> INSERT INTO loads VALUES (15, 1000, 1)
WAITS
c> INSERT INTO loads VALUES (50004, 3000, 1)
WAITS
a> COMMIT
b resumes
c resumes

# What was deleted while the reader waited makes it read on.
b> BEGIN; DELETE FROM loads WHERE id IN (10, 15, 20)
a> BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT id FROM loads ORDER BY id LIMIT 2
WAITS
c> SET lock_timeout = '50ms'
c> BEGIN ISOLATION LEVEL SERIALIZABLE
c> SELECT kg FROM loads WHERE id = 10
ERROR 55P03
c> ROLLBACK; RESET lock_timeout
b> COMMIT
a resumes
30
40
c> INSERT INTO loads VALUES (35, 1000, 1)
WAITS
a> COMMIT
c resumes
