# A node remembers which row had a unique value, and sends a write by that value straight to that row's owner.
a> CREATE TABLE users (id serial PRIMARY KEY, mail text UNIQUE, n int CHECK (n < 100))
a> INSERT INTO users (mail, n) VALUES ('ann', 0), ('bob', 0), ('cy', 0)
a> UPDATE users SET n = n + 1 WHERE mail = 'ann' RETURNING id, n
1|1
a> UPDATE users SET n = n + 100 WHERE mail = 'ann'
ERROR 23514

# It does not wait for the holder of a row that no longer has the value.
b> UPDATE users SET mail = 'al' WHERE id = 1; UPDATE users SET mail = 'ann' WHERE id = 2
b> BEGIN; SELECT n FROM users WHERE id = 1 FOR UPDATE
1
a> UPDATE users SET n = n + 10 WHERE mail = 'ann' RETURNING id, n
2|10
b> COMMIT

# It follows a row that changes its key while it waits.
b> BEGIN; UPDATE users SET id = 20 WHERE id = 2
a> UPDATE users SET n = n + 1 WHERE mail = 'ann' RETURNING id, n
WAITS
b> COMMIT
a resumes
20|11

# It leaves a row that loses the value while it waits.
a> SELECT id FROM users WHERE mail = 'ann' AND n > 0
20
b> BEGIN; UPDATE users SET mail = 'dee' WHERE id = 20
a> UPDATE users SET n = n + 1 WHERE mail = 'ann' RETURNING id, n
WAITS
b> COMMIT
a resumes

# An upsert then inserts its row, with the one value that it has drawn.
a> INSERT INTO users (mail, n) VALUES ('cy', 5) ON CONFLICT (mail) DO UPDATE SET n = users.n + excluded.n RETURNING id, n
3|5
b> BEGIN; DELETE FROM users WHERE id = 3
a> INSERT INTO users (mail, n) VALUES ('cy', 7) ON CONFLICT (mail) DO UPDATE SET n = users.n + excluded.n RETURNING id, n
WAITS
b> COMMIT
a resumes
5|7

# It waits for an explicit lease too, and a lease's holder writes under it.
a> UPDATE users SET n = 0 WHERE mail = 'al'
b> SELECT lease_acquire('users', 1) > 0
t
a> UPDATE users SET n = n + 1 WHERE mail = 'al' RETURNING n
WAITS
b> UPDATE users SET n = 50 WHERE mail = 'al'
b> SELECT lease_release()
1
a resumes
51
