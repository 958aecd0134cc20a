a> CREATE EXTENSION pg_stat_statements; CREATE TABLE t (id int PRIMARY KEY, v text);
  CREATE ROLE app LOGIN CREATEDB PASSWORD 'app'; GRANT ALL ON t TO app

# Statements of one shape and role share a row, whichever node ran them. Those that fail do not count.
a> INSERT INTO t VALUES (1, 'one')
b> INSERT INTO t VALUES (2, 'two'), (3, 'three')
b> INSERT INTO t VALUES (1, 'again')
ERROR 23505
c is app
c> UPDATE t SET v = 'private' WHERE id < 3
c> PREPARE count AS SELECT id FROM t WHERE id > $1 ORDER BY id; EXECUTE count(1); EXECUTE count(3)
2
3
d until> SELECT calls, rows, min_exec_time <= mean_exec_time AND mean_exec_time <= max_exec_time AND max_exec_time < total_exec_time
  FROM pg_stat_statements WHERE query LIKE 'INSERT%'
2|3|t
d until> SELECT rolname, datname, query, rows FROM public.pg_stat_statements JOIN pg_roles r ON r.oid = userid
  JOIN pg_database d ON d.oid = dbid WHERE query LIKE 'UPDATE%'
app|leasegrid|UPDATE t SET v = $1 WHERE id < $2|2
d until> SELECT calls, rows FROM pg_stat_statements WHERE query LIKE 'SELECT id%'
2|2
d until> SELECT query FROM pg_stat_statements WHERE query LIKE 'CREATE ROLE%'
CREATE ROLE app LOGIN CREATEDB PASSWORD $1

# Other roles' text is private, and only a superuser resets.
c until> SELECT DISTINCT query, queryid FROM pg_stat_statements WHERE userid <> 'app'::regrole::oid
<insufficient privilege>|NULL
c> SELECT pg_stat_statements_reset()
ERROR 42501
d until> SELECT count(pg_stat_statements_reset(oid)) FROM pg_roles WHERE rolname = 'app'
1
d until> SELECT left(query, 6) FROM pg_stat_statements WHERE query ~ '^(INSERT|UPDATE)'
INSERT
d until> SELECT count(pg_stat_statements_reset())
1
c> EXECUTE count(2)
3
d until> SELECT calls, rows FROM pg_stat_statements WHERE query ~ '^(INSERT|SELECT id)'
1|1

# Nobody else may hide from the log, or flood it.
c> SET log_min_duration_statement = 0
ERROR 42501
c> SELECT set_config('LOG_min_duration_statement', '-1', true)
ERROR 42501
c> CREATE DATABASE own
c> ALTER DATABASE own SET log_min_duration_statement = 0
ERROR 42501
a> ALTER DATABASE own SET log_min_duration_statement = '1s'
c> ALTER DATABASE own RESET ALL
ERROR 42501
a> SET log_min_duration_statement = 2000; SHOW log_min_duration_statement; SET log_min_duration_statement = -1; SHOW log_min_duration_statement
2s
-1
