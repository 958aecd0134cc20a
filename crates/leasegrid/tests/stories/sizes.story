a> CREATE TABLE notes (id int PRIMARY KEY, body text); CREATE INDEX by_body ON notes (body); CREATE VIEW few AS SELECT 1
b until> SELECT pg_total_relation_size('notes'), pg_table_size('few'), pg_table_size('pg_class'), pg_table_size(999999)
0|0|0|NULL
b until> SELECT pg_size_pretty(sum(pg_table_size(oid))), pg_size_pretty(10239.5), pg_size_pretty(-20480), pg_size_pretty(1e20) FROM pg_class
0 bytes|10239.5 bytes|-20 kB|88818 PB

# 20,000 hashes cannot take less than 16 bytes each.
a> INSERT INTO notes SELECT i, md5(i::text) FROM generate_series(1, 20000) AS i
b until> SELECT relname, pg_relation_size(oid) BETWEEN 320000 AND 5000000 FROM pg_class WHERE relname IN ('notes', 'by_body') ORDER BY 1
by_body|t
notes|t
b until> SELECT pg_total_relation_size('notes') = pg_table_size('notes') + pg_table_size('by_body'), pg_indexes_size('notes') = pg_relation_size('by_body'),
  pg_database_size(current_database()) = pg_total_relation_size('notes'), pg_relation_size('notes', 'vm'), pg_relation_size('notes_pkey')
t|t|t|0|0
b until> CREATE TABLE history AS SELECT pg_table_size('notes') AS bytes
a> TRUNCATE notes
b until> SELECT bytes > 0, pg_table_size('notes') FROM history
t|0

a> CREATE DATABASE closed
a> REVOKE CONNECT ON DATABASE closed FROM PUBLIC; CREATE ROLE guest LOGIN PASSWORD 'guest'
c is guest
c> SELECT pg_database_size('closed')
ERROR 42501
c> SELECT pg_database_size('none')
ERROR 3D000
