a> CREATE TABLE orders (id serial PRIMARY KEY, total int); CREATE TABLE secrets (id int PRIMARY KEY, word text)
a> INSERT INTO orders VALUES (100, 5); INSERT INTO secrets VALUES (1, 'hush'); CREATE VIEW lengths AS SELECT length(word) FROM secrets
a> CREATE ROLE readers; CREATE USER analyst PASSWORD 'analyst' IN ROLE readers; CREATE ROLE service LOGIN PASSWORD 'service'
a> CREATE ROLE nologin PASSWORD 'nologin'; CREATE USER forgetful PASSWORD 'other'
a> GRANT SELECT ON orders, lengths TO readers; GRANT SELECT, INSERT, UPDATE ON TABLE orders TO service

b is stranger
ERROR 28P01
b is forgetful
ERROR 28P01
b is nologin
ERROR 28000

# An analyst reads, but can neither write nor lease, nor reach a table by a detour.
b is analyst
b> SELECT current_user, total FROM orders WHERE id = 100; SELECT * FROM lengths
analyst|5
4
b> UPDATE orders SET total = 0 WHERE id = 100
ERROR 42501
b> SELECT * FROM orders WHERE id = 100 FOR SHARE
ERROR 42501
b> SELECT lease_acquire('orders', 100, mode => 'shared')
ERROR 42501
b> SELECT word FROM secrets WHERE id = 1
ERROR 42501
b> SELECT (SELECT word FROM secrets) FROM orders
ERROR 42501
b> SELECT nextval('orders_id_seq')
ERROR 42501
b> CREATE TABLE mine (id int)
ERROR 42501
b> DROP TABLE orders
ERROR 42501
b> TRUNCATE orders
ERROR 42501
b> GRANT ALL ON secrets TO analyst
ERROR 42501
b> ALTER ROLE analyst SUPERUSER
ERROR 42501

# A lease is its role's own. Only an administrator revokes.
c is service
c> INSERT INTO orders (total) VALUES (1) RETURNING id
1
a> SELECT lease_acquire('orders', 1, ttl => '1 min')
= token
c> SELECT lease_release('orders', 1, {token})
ERROR 42501
c> SELECT lease_revoke('orders', 1)
ERROR 42501
c> DELETE FROM orders WHERE id = 100
ERROR 42501

# Other roles' statements and keys stay private.
a> SELECT lease_acquire('secrets', 1, ttl => '1 min') > 0
t
a> SELECT pg_backend_pid()
= pid
b> SELECT usename, query FROM pg_stat_activity WHERE pid = {pid}; SELECT table_name FROM leasegrid.leases
leasegrid|NULL
orders
b> SELECT pg_terminate_backend({pid})
ERROR 42501
b> ALTER ROLE analyst PASSWORD 'changed'
a> SELECT query LIKE '%changed%' FROM pg_stat_activity WHERE usename = 'analyst'
f

# A revoked privilege is gone from cached plans too, and needs no lease on the table.
a> REVOKE readers FROM analyst
b until> SELECT current_user, total FROM orders WHERE id = 100
ERROR 42501
a> GRANT analyst TO readers; GRANT readers TO analyst
ERROR 0LP01
a> DROP ROLE service
ERROR 2BP01
a> GRANT CREATE ON SCHEMA public TO service; REVOKE ALL ON ALL TABLES IN SCHEMA public FROM readers; DROP ROLE readers
c> CREATE TABLE own (id int); INSERT INTO own VALUES (1); CREATE VIEW detour AS SELECT * FROM own; SELECT * FROM detour
1
c> CREATE OR REPLACE VIEW detour AS SELECT id FROM secrets
ERROR 42501
