a> CREATE TABLE jobs (id int PRIMARY KEY, state text, rank int, code text UNIQUE)
a> INSERT INTO jobs SELECT n, 'new', 10 - n, 'c' || n FROM generate_series(1, 6) n

# Shared leases go together, and keep a writer out. A plain read never waits.
a> BEGIN; SELECT id FROM jobs WHERE id = 1 FOR SHARE
1
b> BEGIN; SELECT id FROM jobs WHERE id = 1 FOR KEY SHARE
1
c> SELECT id FROM jobs WHERE id = 1 FOR NO KEY UPDATE NOWAIT
ERROR 55P03
c> SET lock_timeout = 50
c> UPDATE jobs SET state = 'late' WHERE id = 1
ERROR 55P03
c> RESET lock_timeout; SET statement_timeout = 300
c> UPDATE jobs SET state = 'late' WHERE id = 1
ERROR 57014
c> RESET statement_timeout
a> COMMIT
b> COMMIT; SELECT state FROM jobs WHERE id = 1
new

# Workers of a queue each get another job: in key order, in any order, and as a subquery.
a> BEGIN; SELECT id FROM jobs WHERE state = 'new' ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED
1
b> BEGIN; SELECT id FROM jobs WHERE state = 'new' ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED
2
b> SELECT id, rank FROM jobs WHERE state = 'new' ORDER BY 2 LIMIT 2 FOR UPDATE SKIP LOCKED
6|4
5|5
c> UPDATE jobs SET state = 'taken' WHERE id = (SELECT id FROM jobs WHERE state = 'new' ORDER BY rank LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id
4
c> UPDATE jobs SET state = 'taken' WHERE id IN (SELECT id FROM jobs WHERE state = 'new' FOR UPDATE SKIP LOCKED) RETURNING id
3
a> ROLLBACK
b> ROLLBACK

# A waiter with a limit moves on when its row no longer matches.
a> BEGIN; UPDATE jobs SET state = 'taken' WHERE id = 1
b> SELECT id FROM jobs WHERE state = 'new' ORDER BY id LIMIT 1 FOR UPDATE
WAITS
a> COMMIT
b resumes
2

# So does one that came through an index.
a> BEGIN; UPDATE jobs SET code = 'other' WHERE id = 2
b> UPDATE jobs SET state = 'wrong' WHERE code = 'c2'
WAITS
a> COMMIT
b resumes
AFFECTS 0

# Over a join, only the named table is leased, and the result has its latest row.
a> CREATE TABLE names (id int PRIMARY KEY, name text); INSERT INTO names VALUES (5, 'five')
a> BEGIN; UPDATE jobs SET rank = 50 WHERE id = 5
b> BEGIN; SELECT name, rank FROM jobs j JOIN names n ON n.id = j.id FOR UPDATE OF j
WAITS
a> COMMIT
b resumes
five|50
c> SELECT name FROM names WHERE id = 5 FOR UPDATE NOWAIT
five
b> COMMIT

# A closed range is leased with its gaps.
a> BEGIN; SELECT id FROM jobs WHERE id BETWEEN 6 AND 9 FOR UPDATE
6
b> INSERT INTO jobs VALUES (10, 'new')
b> INSERT INTO jobs VALUES (8, 'new')
WAITS
a> COMMIT
b resumes

# Two inserts of one unique value: the second learns the outcome of the first.
a> BEGIN; INSERT INTO jobs (id, code) VALUES (20, 'same')
b> INSERT INTO jobs (id, code) VALUES (21, 'same')
WAITS
c> INSERT INTO jobs (id, code) VALUES (22, 'same') ON CONFLICT (code) DO UPDATE SET rank = 1 RETURNING id
WAITS
a> COMMIT
b resumes
ERROR 23505
c resumes
20

# A deadlock ends the younger transaction, whose leases go at once.
a> BEGIN; UPDATE jobs SET rank = 1 WHERE id = 1
b> BEGIN; UPDATE jobs SET rank = 2 WHERE id = 2
a> UPDATE jobs SET rank = 1 WHERE id = 2
WAITS
b> UPDATE jobs SET rank = 2 WHERE id = 1
ERROR 40P01
a resumes
b> ROLLBACK

# A waiter is cancelled from another node, or leaves with its connection. Neither writes afterwards.
b> SELECT pg_backend_pid()
= pid
b> UPDATE jobs SET rank = 99 WHERE id = 1
WAITS
c> SELECT state, wait_event_type, node FROM pg_stat_activity WHERE pid = {pid} AND query LIKE 'UPDATE jobs%'
active|Lock|2
c> SELECT pg_cancel_backend({pid})
t
b resumes
ERROR 57014
b> UPDATE jobs SET rank = 99 WHERE id = 1
WAITS
b leaves
c until> SELECT count(*) FROM leasegrid.leases WHERE NOT granted
0
a> COMMIT; SELECT rank FROM jobs WHERE id = 1 FOR UPDATE
1

# A holder that goes quiet, or is terminated, loses its transaction.
b> SET idle_in_transaction_session_timeout = 200; BEGIN; UPDATE jobs SET rank = 99 WHERE id = 1
a> SELECT rank FROM jobs WHERE id = 1 FOR UPDATE
1
b leaves
b> BEGIN; UPDATE jobs SET rank = 99 WHERE id = 1; SELECT pg_backend_pid()
= pid
a> SELECT pg_terminate_backend({pid}); SELECT rank FROM jobs WHERE id = 1 FOR UPDATE
t
1
b leaves

# A table's lease waits for its rows' leases, and holds later writers up.
a> BEGIN; LOCK TABLE jobs IN SHARE MODE
b> DELETE FROM jobs WHERE id = 8
WAITS
a> COMMIT
b resumes
AFFECTS 1

# The fate of a transaction can be asked from anywhere.
a> BEGIN; SAVEPOINT s; SELECT pg_current_xact_id()
= id
b> SELECT pg_xact_status('{id}')
in progress
a> ROLLBACK TO s; SELECT pg_current_xact_id(); COMMIT
{id}
b> SELECT pg_xact_status('{id}'::xid8)
committed
a> BEGIN; SELECT pg_current_xact_id()
= id
a leaves
b until> SELECT pg_xact_status({id})
aborted
b> SELECT pg_xact_status(5), pg_current_xact_id_if_assigned()
NULL|NULL
