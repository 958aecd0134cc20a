a> CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE, n int, name text, slug text GENERATED ALWAYS AS (lower(name)) STORED UNIQUE, nick text)
a> CREATE UNIQUE INDEX ON users (nick) WHERE n >= 0; CREATE UNIQUE INDEX ON users (lower(nick)) INCLUDE (n)
a> CREATE SEQUENCE numbers; CREATE TABLE orders (owner int REFERENCES users); INSERT INTO users VALUES (1, 'a', 0, 'Al'), (2, 'b', 0, 'Bo'), (3, 'c', 0, 'Cy')

# No sharer holds up a write that leaves every key as it is, or changes only one that nothing could refer to.
a> BEGIN; INSERT INTO orders VALUES (2)
b> UPDATE users SET id = 2, email = 'b', name = 'BO', nick = 'x' WHERE id = 2
b> UPDATE users SET email = 'z' WHERE id = 2 AND n < 0
b> UPDATE users SET email = 'z' WHERE id = 2 AND n < -random()
b> UPDATE users SET email = coalesce(email, nextval('numbers')::text) WHERE id = 2
b> UPDATE users SET email = replace(email, 'a', 'A') WHERE id IN (1, 2, 3); UPDATE users SET email = lower(email)
b> UPDATE users SET email = lower(email) WHERE id BETWEEN 1 AND 3
b> INSERT INTO users VALUES (2, 'b') ON CONFLICT (id) DO UPDATE SET email = excluded.email
b> MERGE INTO users USING (VALUES (2, 'b'), (3, 'C')) s (k, v) ON id = k WHEN MATCHED THEN UPDATE SET email = v
a> ROLLBACK

# A change of a key waits for sharers without its row, so they can still update that.
a> BEGIN; SELECT id FROM users WHERE id = 2 FOR KEY SHARE
2
b> BEGIN; UPDATE users SET email = 'd' WHERE id = 2
WAITS
a> UPDATE users SET n = n + 1 WHERE id = 2; COMMIT
b resumes
b> COMMIT
a> BEGIN; SELECT id FROM users WHERE id = 2 FOR KEY SHARE
2
b> BEGIN; UPDATE users SET email = 'e' WHERE email = 'd'
WAITS
a> UPDATE users SET n = n + 1 WHERE id = 2; COMMIT
b resumes
b> COMMIT
a> BEGIN; SELECT id FROM users WHERE id = 2 FOR KEY SHARE
2
b> BEGIN; UPDATE users SET email = email || 'x' WHERE id BETWEEN 1 AND 3
WAITS
a> UPDATE users SET n = n + 1 WHERE id = 2; COMMIT
b resumes
b> COMMIT
a> BEGIN; SELECT id FROM users WHERE id = 2 FOR KEY SHARE
2
b> BEGIN; UPDATE users SET email = v FROM (VALUES (1, 'ax'), (2, 'f')) s (k, v) WHERE id = k
WAITS
a> UPDATE users SET n = n + 1 WHERE id = 2; COMMIT
b resumes
b> COMMIT
a> BEGIN; SELECT id FROM users WHERE id = 2 FOR KEY SHARE
2
b> BEGIN; UPDATE users SET email = (SELECT max(email) || 'y' FROM users) WHERE id = 2
WAITS
a> UPDATE users SET n = n + 1 WHERE id = 2; COMMIT
b resumes
b> COMMIT
a> BEGIN; SELECT id FROM users WHERE id = 2 FOR KEY SHARE
2
b> BEGIN; UPDATE users SET email = random()::text WHERE id = 2
WAITS
a> UPDATE users SET n = n + 1 WHERE id = 2; COMMIT
b resumes
b> COMMIT
a> BEGIN; SELECT id FROM users WHERE id = 2 FOR KEY SHARE
2
b> BEGIN; UPDATE users SET email = random()::text || nextval('numbers') WHERE id = 2 RETURNING currval('numbers')
WAITS
a> UPDATE users SET n = n + 1 WHERE id = 2; COMMIT
b resumes
1
b> COMMIT
a> BEGIN; SELECT id FROM users WHERE id = 2 FOR KEY SHARE
2
b> BEGIN; UPDATE users SET name = 'Di' WHERE id = 2
WAITS
a> UPDATE users SET n = n + 1 WHERE id = 2; COMMIT
b resumes
b> COMMIT
a> BEGIN; SELECT id FROM users WHERE id = 2 FOR KEY SHARE
2
b> BEGIN; INSERT INTO users VALUES (2, 'g') ON CONFLICT (id) DO UPDATE SET email = excluded.email
WAITS
a> UPDATE users SET n = n + 1 WHERE id = 2; COMMIT
b resumes
b> COMMIT
a> BEGIN; SELECT id FROM users WHERE id = 2 FOR KEY SHARE
2
b> BEGIN; INSERT INTO users VALUES (9, 'g') ON CONFLICT (email) DO UPDATE SET email = 'h'
WAITS
a> UPDATE users SET n = n + 1 WHERE id = 2; COMMIT
b resumes
b> COMMIT
a> BEGIN; SELECT id FROM users WHERE id = 2 FOR KEY SHARE
2
b> BEGIN; MERGE INTO users USING (VALUES (2, 'i')) s (k, v) ON id = k WHEN MATCHED THEN UPDATE SET email = v
WAITS
a> UPDATE users SET n = n + 1 WHERE id = 2; COMMIT
b resumes
b> COMMIT
a> BEGIN; SELECT id FROM users WHERE id = 2 FOR KEY SHARE
2
b> BEGIN; UPDATE users SET id = 4 WHERE id = 2
WAITS
a> UPDATE users SET n = n + 1 WHERE id = 2; COMMIT
b resumes
b> COMMIT
a> SELECT id, email, n, slug FROM users ORDER BY id
1|ax|0|al
3|Cx|0|cy
4|i|12|di

# So does a cascade.
a> CREATE TABLE profiles (id int PRIMARY KEY, email text UNIQUE REFERENCES users (email) ON UPDATE CASCADE, n int)
a> CREATE TABLE photos (profile int REFERENCES profiles); INSERT INTO profiles VALUES (1, 'i', 0)
a> BEGIN; INSERT INTO photos VALUES (1)
b> BEGIN; UPDATE users SET email = 'j' WHERE id = 4
WAITS
a> UPDATE profiles SET n = 1; COMMIT
b resumes
b> COMMIT; SELECT * FROM profiles
1|j|1
