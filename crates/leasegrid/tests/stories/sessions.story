a> CREATE TABLE t (id int PRIMARY KEY, v int); CREATE INDEX ON t (v)

# A script is one transaction, and runs not at all if any of it is malformed.
a> INSERT INTO t VALUES (1, 1); INSERT INTO t VALUES (1, 2)
ERROR 23505
a> INSERT INTO t VALUES (1, 1); COMMIT; SELEC
ERROR 42601
a> SELECT * FROM t

# A failed block takes nothing but its end, or a way back to a savepoint.
a> BEGIN; INSERT INTO t VALUES (1, 1); SAVEPOINT one; INSERT INTO t VALUES (2, 2); SAVEPOINT two; SELECT 1 / 0
ERROR 22012
a> SELECT 1
ERROR 25P02
a> ROLLBACK TO one; SELECT id FROM t WHERE v IN (1, 2)
1
a> RELEASE two
ERROR 3B001
a> ROLLBACK TO SAVEPOINT one; INSERT INTO t VALUES (2, 20); RELEASE one; COMMIT AND CHAIN
a> DELETE FROM t; SELECT * FROM nowhere
ERROR 42P01
a> COMMIT; SELECT * FROM t
1|1
2|20
a> SAVEPOINT outside
ERROR 25P01

# Modes.
a> BEGIN READ ONLY; DELETE FROM t WHERE id = 1
ERROR 25006
a> ROLLBACK; BEGIN; SELECT v FROM t WHERE id = 1; SET TRANSACTION ISOLATION LEVEL SERIALIZABLE
ERROR 25001
a> ROLLBACK; SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY
a> SHOW TRANSACTION ISOLATION LEVEL; SHOW transaction_read_only
repeatable read
on
a> UPDATE t SET v = 2 WHERE id = 1
ERROR 25006
a> RESET ALL

# Settings follow their transaction.
a> BEGIN; SET application_name = 'kept'; SET LOCAL TIME ZONE 'Asia/Tokyo'; SELECT '2027-01-01 00:00+00'::timestamptz; COMMIT
2027-01-01 09:00:00+09
a> BEGIN; SET application_name TO undone; ROLLBACK; SHOW application_name; SHOW TimeZone
kept
UTC
a> SELECT set_config('app.tenant', '7', false), current_setting('app.tenant'), current_setting('app.other', true)
7|7|NULL
a> SET DateStyle = 'German'
ERROR 0A000
a> SET no_such_setting = 1
ERROR 42704
a> SET server_version = 1
ERROR 55P02
a> SET statement_timeout = 20; SELECT pg_sleep(30)
ERROR 57014
a> VACUUM (ANALYZE) t
a> ANALYZE; SET jit = off; CLOSE ALL; UNLISTEN *; DEALLOCATE ALL

# A cursor keeps its snapshot, against other sessions' writes and its own.
a> DELETE FROM t; INSERT INTO t SELECT n, n FROM generate_series(1, 5000) n
a> BEGIN; DECLARE by_key CURSOR FOR SELECT v FROM t ORDER BY id; FETCH 2 by_key
1
2
a> DECLARE by_index NO SCROLL CURSOR FOR SELECT v FROM t WHERE v BETWEEN 1 AND 5000 ORDER BY v
a> DECLARE held CURSOR WITH HOLD FOR SELECT v FROM t ORDER BY -v
b> DELETE FROM t WHERE id = 4999
a> UPDATE t SET v = 0 WHERE id = 5000; MOVE 4996 IN by_key; FETCH ALL FROM by_key; MOVE FORWARD 4998 by_index; FETCH 9 by_index
4999
5000
4999
5000
a> COMMIT; FETCH NEXT FROM held; CLOSE held
5000
a> FETCH by_key
ERROR 34000
a> DECLARE outside CURSOR FOR SELECT 1
ERROR 25P01
a> FETCH PRIOR FROM held
ERROR 0A000

# Prepared statements follow a table's changes, unless their result's type would change.
a> PREPARE get (int) AS SELECT v FROM t WHERE id = $1; PREPARE everything AS SELECT * FROM t WHERE id = 7; EXECUTE get (3 + 4)
7
b> ALTER TABLE t ADD COLUMN note text
a> EXECUTE get (7)
7
a> EXECUTE everything
ERROR 0A000
a> DEALLOCATE get; EXECUTE get (7)
ERROR 26000

# Statements that differ only in their literals share a plan, and still mean what they say.
a> SELECT id, v FROM t WHERE id IN (1, 2) ORDER BY 1 DESC; SELECT 'it''s', 2147483648, -2147483648, 'abcdef'::varchar(3)
2|2
1|1
it's|2147483648|-2147483648|abc
a> SELECT DATE '2027-01-31' + 1, INTERVAL '1' DAY, INTERVAL '90 min', 5::numeric(4, 2), 7 / 2, '{1,2}'::int[]
2027-02-01|1 day|01:30:00|5.00|3|{1,2}
a> SELECT 2147483647 + 1
ERROR 22003
a> SELECT $1
ERROR 42P02

# What is missing is refused by name.
a> PREPARE TRANSACTION 'later'
ERROR 0A000
a> CREATE TYPE span AS RANGE (subtype = int)
ERROR 0A000
a> CREATE TABLE scratch (id int) PARTITION BY hash (id)
ERROR 0A000
a> COPY t FROM '/etc/hostname'
ERROR 0A000
