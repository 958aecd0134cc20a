a> CREATE TABLE p (id int PRIMARY KEY, code int UNIQUE, n int DEFAULT 0);
  INSERT INTO p SELECT g, 10 * g FROM generate_series(1, 20) g;
  CREATE TABLE c (id int PRIMARY KEY, p int REFERENCES p ON DELETE CASCADE, n int);
  CREATE TABLE u (code int REFERENCES p (code))

# A parent that is leased, locked or updated holds up no child, and its children hold up none of that.
a> SELECT lease_acquire_range('p', 1, 3, ttl => '1 hour')
= range
b> BEGIN; UPDATE p SET n = 1, code = code WHERE id = 3; SELECT id FROM p WHERE id = 4 FOR NO KEY UPDATE
4
c> BEGIN; INSERT INTO c VALUES (1, 1), (3, 3), (4, 4), (5, 5); INSERT INTO u VALUES (20), (30)
c> SELECT id FROM p WHERE id IN (3, 6) FOR KEY SHARE
3
6
b> UPDATE p SET n = 2 WHERE id IN (5, 6); COMMIT
c> SELECT n FROM p WHERE id = 5 FOR UPDATE
2
c> SELECT lease_acquire('p', 4) > 0, lease_release() <= 1
t|t
b> SET lock_timeout = '50ms'; DELETE FROM p WHERE id = 6
ERROR 55P03

# A delete or a change of key waits for them, also under an explicit lease, and then finds their rows.
a> DELETE FROM p WHERE id = 1
WAITS
b> UPDATE p SET code = 31 WHERE id = 3
WAITS
d> DELETE FROM p WHERE id = 6
WAITS
c> UPDATE p SET n = 3 WHERE id = 6; COMMIT
a resumes
AFFECTS 1
b resumes
ERROR 23503
d resumes
AFFECTS 1
a> SELECT lease_release(), (SELECT min(id) FROM c)
1|3

# A child waits for whoever is deleting its parent, or passing its key on.
a> BEGIN; DELETE FROM p WHERE id = 7; UPDATE p SET code = 0 WHERE id = 8; UPDATE p SET code = 80 WHERE id = 9
b> INSERT INTO c VALUES (7, 7)
WAITS
c> INSERT INTO u VALUES (80)
WAITS
a> COMMIT
b resumes
ERROR 23503
c resumes
AFFECTS 1

# FOR UPDATE keeps new children out, so one who finds none may delete the parent.
a> BEGIN; SELECT id FROM p WHERE id = 16 FOR UPDATE; SELECT count(*) FROM c WHERE p = 16
16
0
b> INSERT INTO c VALUES (16, 16)
WAITS
a> DELETE FROM p WHERE id = 16; COMMIT
b resumes
ERROR 23503
b> BEGIN; INSERT INTO c VALUES (17, 17)
a> SELECT id FROM p WHERE id >= 17 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED
18
a> SELECT id FROM p WHERE code = 170 FOR UPDATE NOWAIT
ERROR 55P03
a> SELECT id FROM p WHERE id = 17 FOR UPDATE
WAITS
b> SELECT id FROM p WHERE id = 17 FOR UPDATE; ROLLBACK
17
a resumes
17

# A parent waits for whoever is deleting its child, or moving it.
a> BEGIN; DELETE FROM u WHERE code = 80; UPDATE c SET id = 33 WHERE id = 3; DELETE FROM u WHERE code = 30
b> DELETE FROM p WHERE id = 9
WAITS
c> DELETE FROM p WHERE id = 3
WAITS
a> COMMIT
b resumes
AFFECTS 1
c resumes
AFFECTS 1
c> SELECT id FROM c WHERE p = 3

# A cascade waits for a child's lease, and obeys its fence and require_lease.
a> SELECT lease_acquire('c', 5, ttl => '1 hour')
= child
b> BEGIN; DELETE FROM p WHERE id = 5
WAITS
c> SELECT lease_revoke('c', 5)
t
b resumes
b> ROLLBACK
a> DELETE FROM p WHERE id = 5
ERROR 55L01
a> SELECT lease_release(); ALTER TABLE c SET (require_lease)
0
a> DELETE FROM p WHERE id = 5
ERROR 55000
a> SELECT lease_acquire('c', 5, ttl => '1 hour') > 0; DELETE FROM p WHERE id = 5 RETURNING lease_release()
t
1
a> ALTER TABLE c RESET (require_lease); SELECT id FROM c
4

# A snapshot hides no child from its parent, and shows no parent that has gone.
a> BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM c; SAVEPOINT s
1
b> INSERT INTO c VALUES (10, 10); INSERT INTO u VALUES (110); DELETE FROM p WHERE id = 12;
  INSERT INTO p VALUES (21); UPDATE p SET n = 9 WHERE id = 13
a> DELETE FROM p WHERE id = 10
ERROR 40001
a> ROLLBACK TO s; DELETE FROM p WHERE id = 11
ERROR 23503
a> ROLLBACK TO s; INSERT INTO c VALUES (12, 12)
ERROR 40001
a> ROLLBACK TO s; INSERT INTO c VALUES (21, 21)
ERROR 23503
a> ROLLBACK TO s; INSERT INTO c VALUES (13, 13); SELECT n FROM p WHERE id = 13; COMMIT
0

# A change to the parent waits for a child's writer. One that waits for such a change goes on in the middle of its transaction.
a> BEGIN; INSERT INTO c VALUES (14, 14)
b> BEGIN; ALTER TABLE p ALTER n TYPE bigint
WAITS
c> BEGIN; INSERT INTO c VALUES (99, NULL)
c> INSERT INTO c VALUES (15, 15)
WAITS
a> UPDATE p SET n = 1 WHERE id = 14; COMMIT
b resumes
b> COMMIT
c resumes
AFFECTS 1

# VALIDATE waits for no writer.
a> ALTER TABLE c VALIDATE CONSTRAINT c_p_fkey
c> COMMIT

# A new foreign key waits for a delete that knew nothing of it.
a> CREATE TABLE q (id int PRIMARY KEY); INSERT INTO q VALUES (1); UPDATE c SET n = 1
a> BEGIN; DELETE FROM q WHERE id = 1
b> ALTER TABLE c ADD FOREIGN KEY (n) REFERENCES q
WAITS
a> COMMIT
b resumes
ERROR 23503

# A deep cascade reads ahead. It spares the rows that were moved away meanwhile, and takes those that were added.
a> CREATE TABLE replies (id int PRIMARY KEY, reply_to int REFERENCES replies ON DELETE CASCADE);
  INSERT INTO replies SELECT i, nullif(i - 1, 0) FROM generate_series(1, 60) i
b> BEGIN; UPDATE replies SET reply_to = NULL WHERE id = 41; INSERT INTO replies VALUES (100, 30), (101, 100)
a> DELETE FROM replies WHERE id = 1
WAITS
b> COMMIT
a resumes
AFFECTS 1
b> SELECT count(*), min(id), max(id) FROM replies
20|41|60
