a> CREATE TABLE crates (id int PRIMARY KEY, dock int, kg int, due timestamptz); CREATE INDEX ON crates (dock)
a> CREATE TABLE docks (id int PRIMARY KEY, fee int); INSERT INTO docks VALUES (1, 100), (2, 200)
a> INSERT INTO crates VALUES (1, 1, 10, '2001-01-01'), (2, 1, 20, NULL), (3, 2, 30, NULL)

# A condition with a volatile call is tested again too, so only one worker claims a crate.
a> BEGIN; UPDATE crates SET due = 'infinity' WHERE due < clock_timestamp() RETURNING id
1
b> UPDATE crates SET kg = 0 WHERE due < clock_timestamp()
WAITS
c> SELECT id FROM crates WHERE due < clock_timestamp() ORDER BY due LIMIT 1 FOR UPDATE
WAITS
a> COMMIT
b resumes
AFFECTS 0
c resumes

# A row that matches only after the wait is not picked up, nor is a new one beside a deleted one.
a> BEGIN; UPDATE crates SET kg = kg + 10
b> DELETE FROM crates WHERE kg = 20
WAITS
a> COMMIT
b resumes
AFFECTS 0
a> BEGIN; DELETE FROM crates WHERE id = 2; INSERT INTO crates VALUES (4, 1, 40)
b> UPDATE crates SET kg = kg + 1 WHERE dock = 1 RETURNING id
WAITS
a> COMMIT
b resumes
1

# A row keeps the partner that it was joined to. It leaves an inner join, and is padded in an outer one.
a> BEGIN; UPDATE crates SET dock = 2 WHERE id = 1
b> UPDATE crates SET kg = fee FROM docks WHERE docks.id = dock AND crates.id < 2
WAITS
c> SELECT dock, fee FROM crates LEFT JOIN docks ON docks.id = dock WHERE crates.id = 1 FOR UPDATE OF crates
WAITS
a> COMMIT
b resumes
AFFECTS 0
c resumes
2|NULL

# A subquery is asked about the new row, and answers from the statement's snapshot.
a> BEGIN; UPDATE crates SET dock = 1 WHERE id = 1; UPDATE docks SET fee = fee + 1
b> UPDATE crates SET kg = (SELECT fee FROM docks WHERE id = dock) WHERE id = 1 RETURNING dock, kg
WAITS
a> COMMIT
b resumes
1|100
a> BEGIN; UPDATE crates SET dock = 9, kg = 1 WHERE id = 3
b> DELETE FROM crates WHERE id = 3 AND EXISTS (SELECT FROM docks WHERE id = dock)
WAITS
c> SELECT total FROM crates, LATERAL (SELECT kg + fee AS total FROM docks WHERE fee > kg) s WHERE id = 3 ORDER BY 1 FOR UPDATE OF crates
WAITS
a> COMMIT
b resumes
AFFECTS 0
c resumes
102
202

# What a statement reads after a locking subquery is still from its one snapshot.
a> BEGIN; UPDATE crates SET kg = 2 WHERE id = 3; UPDATE docks SET fee = 0 WHERE id = 2
b> WITH held AS (SELECT kg FROM crates WHERE id = 3 FOR UPDATE) SELECT kg, fee FROM held, docks WHERE id = 2
WAITS
a> COMMIT
b resumes
2|201

# A waiter finds a row whose key has changed: by a scan, through an index, and later in its transaction.
a> BEGIN; UPDATE crates SET id = 5 WHERE id = 3
b> UPDATE crates SET kg = kg + 1 WHERE kg < 5 RETURNING id, kg
WAITS
a> COMMIT
b resumes
5|3
b> BEGIN; INSERT INTO docks VALUES (3, 300)
a> BEGIN; INSERT INTO crates VALUES (5) ON CONFLICT (id) DO UPDATE SET id = 6
b> SELECT id FROM crates WHERE dock = 9 FOR UPDATE
WAITS
a> COMMIT
b resumes
6
b> COMMIT

# Also when another row has taken its old key.
a> BEGIN; UPDATE crates SET id = 7 WHERE id = 6; UPDATE crates SET id = 6 WHERE id = 4
b> UPDATE crates SET kg = 4 WHERE kg = 3 RETURNING id
WAITS
a> COMMIT
b resumes
7

# A cursor cannot start again.
b> BEGIN; DECLARE light CURSOR FOR SELECT id FROM crates WHERE kg < 5 FOR UPDATE
a> UPDATE crates SET id = 8 WHERE id = 7
b> FETCH 1 FROM light
ERROR 40001
b> ROLLBACK

# At REPEATABLE READ a key that was freed after the snapshot can be filled, and one that was filled cannot.
b> BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM docks
3
a> DELETE FROM docks WHERE id < 3; INSERT INTO docks VALUES (4, 400)
b> INSERT INTO docks VALUES (1, 1); INSERT INTO docks VALUES (2, 2), (3, 3) ON CONFLICT DO NOTHING RETURNING id
2
b> SAVEPOINT s; INSERT INTO docks VALUES (4, 4)
ERROR 23505
b> ROLLBACK TO s; INSERT INTO docks VALUES (4, 4) ON CONFLICT DO NOTHING
ERROR 40001
b> ROLLBACK

# A statement sees none of its own writes: not in RETURNING's subqueries, and not through an index.
a> UPDATE crates SET kg = 1000 WHERE id = 8 RETURNING (SELECT max(kg) FROM crates), (SELECT count(*) FROM docks WHERE fee < kg)
100|2
a> CREATE TABLE chain (id int PRIMARY KEY, kind int, hops int); CREATE INDEX ON chain (kind)
a> INSERT INTO chain SELECT n, 0, 0 FROM generate_series(1, 12000) n
a> INSERT INTO chain SELECT id + 6000, 0, hops + 1 FROM chain WHERE kind = 0 ON CONFLICT (id) DO UPDATE SET hops = excluded.hops
AFFECTS 12000
a> SELECT max(hops) FROM chain
1

# Each row gets one toss of the coin. Two would pass a quarter of them, and one misses these bounds once in 10^40 runs.
a> UPDATE chain SET hops = -1 WHERE id BETWEEN 1 AND 18000 AND random() < 0.5
a> UPDATE chain SET kind = -1 WHERE random() < 0.5
a> SELECT count(*) FILTER (WHERE hops < 0) BETWEEN 8000 AND 10000, count(*) FILTER (WHERE kind < 0) BETWEEN 8000 AND 10000 FROM chain
t|t

# A subquery that now asks about other rows must not show half of the writer's transaction.
a> CREATE TABLE projects (id int PRIMARY KEY, closed bool); INSERT INTO projects VALUES (1, true), (2, true)
a> CREATE TABLE tasks (id int PRIMARY KEY, project int, tags int[], n int); INSERT INTO tasks VALUES (7, 1, '{1}', 0)
a> BEGIN; UPDATE projects SET closed = false WHERE id = 2; UPDATE tasks SET project = 2
b> UPDATE tasks SET n = 1 WHERE EXISTS (SELECT FROM projects p WHERE p.id = project AND closed)
WAITS
c> SELECT id FROM tasks WHERE project = ANY (SELECT id FROM projects WHERE closed) FOR UPDATE
WAITS
a> COMMIT
b resumes
AFFECTS 0
c resumes
a> UPDATE tasks SET project = 9
a> BEGIN; INSERT INTO projects VALUES (3, false); UPDATE tasks SET project = 3
b> DELETE FROM tasks WHERE NOT EXISTS (SELECT FROM projects p WHERE p.id = project)
WAITS
c> DELETE FROM tasks WHERE project NOT IN (SELECT id FROM projects)
WAITS
a> COMMIT
b resumes
AFFECTS 0
c resumes
AFFECTS 0

# A cursor goes on if the answer is the same either way.
b> BEGIN; DECLARE live CURSOR FOR SELECT project FROM tasks WHERE project IN (SELECT id FROM projects WHERE NOT closed) FOR UPDATE
a> UPDATE tasks SET project = 2
b> FETCH live; COMMIT
2

# A lateral row that cannot be found again stays only if what it was made from does.
a> BEGIN; UPDATE tasks SET project = 1, tags = '{5}'
b> SELECT tags, tag FROM tasks, unnest(tags) tag FOR UPDATE OF tasks
WAITS
c> SELECT project, x FROM tasks, LATERAL (SELECT x FROM (VALUES (2), (3)) v (x) WHERE x = project) v FOR UPDATE OF tasks
WAITS
d> SELECT project, x FROM tasks LEFT JOIN LATERAL (SELECT 2 WHERE project = 2 UNION ALL SELECT 3 WHERE project = 3) v (x) ON true
   FOR UPDATE OF tasks
WAITS
a> COMMIT
b resumes
{5}|5
c resumes
d resumes
1|NULL
b> BEGIN; DECLARE tagged CURSOR FOR SELECT n, tag FROM tasks, unnest(tags) tag FOR UPDATE OF tasks
a> UPDATE tasks SET n = 4
b> FETCH tagged; COMMIT
4|5
