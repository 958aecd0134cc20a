"""What a role may define, and what its definitions then do, are as in PostgreSQL."""

from twins import assert_alike, scripts

SCRIPTS = """
a new name or owner needs the right to create
CREATE TABLE t (id int, n int NOT NULL) ¦ CREATE INDEX i ON t (id) ¦ CREATE VIEW v AS SELECT 1 AS n ¦ CREATE SEQUENCE s
CREATE TYPE e AS ENUM () ¦ CREATE SCHEMA own AUTHORIZATION ann ¦ GRANT bob TO ann
ALTER TABLE t OWNER TO ann ¦ ALTER VIEW v OWNER TO ann ¦ ALTER SEQUENCE s OWNER TO ann ¦ ALTER TYPE e OWNER TO ann
ann> CREATE INDEX ON t (n) ¦ ann> ALTER TABLE t ADD PRIMARY KEY (id) ¦ ann> ALTER TABLE t ADD u int UNIQUE
ann> ALTER TABLE t ADD k int GENERATED ALWAYS AS IDENTITY ¦ ann> ALTER INDEX i RENAME TO j
ann> ALTER VIEW v RENAME TO w ¦ ann> ALTER SEQUENCE s RENAME TO z ¦ ann> CREATE OR REPLACE VIEW v AS SELECT 1 AS n
ann> ALTER TABLE t OWNER TO bob ¦ ann> ALTER TYPE e OWNER TO bob ¦ ann> ALTER SCHEMA own OWNER TO bob
ann> ALTER TABLE t ADD c text CHECK (c > '') ¦ ann> ALTER TABLE t ALTER id TYPE bigint ¦ ann> TRUNCATE t
ann> ALTER TABLE t RENAME c TO d ¦ ann> REINDEX TABLE t ¦ ann> ALTER TABLE t OWNER TO ann
GRANT CREATE ON SCHEMA public TO bob ¦ ann> ALTER TABLE t OWNER TO bob ¦ ann> ALTER VIEW v RENAME TO w
SELECT relname, relowner::regrole::text FROM pg_class WHERE relnamespace = 'public'::regnamespace ORDER BY 1

a role that may create nothing changes its temporary objects
ann> CREATE TYPE pg_temp.e AS ENUM ('a') ¦ ann> ALTER TYPE pg_temp.e ADD VALUE 'b' ¦ ann> SELECT 'b'::pg_temp.e::text
ann> CREATE DOMAIN pg_temp.d AS int ¦ ann> ALTER DOMAIN pg_temp.d SET NOT NULL ¦ ann> SELECT NULL::pg_temp.d::int
ann> DROP TYPE pg_temp.e ¦ ann> SELECT 'a'::pg_temp.e::text ¦ ann> CREATE TEMP TABLE t (n int)
ann> GRANT SELECT ON t TO bob ¦ ann> SELECT has_table_privilege('bob', 't', 'SELECT')
ann> REVOKE SELECT ON t FROM bob ¦ ann> SELECT has_table_privilege('bob', 't', 'SELECT')
ann> COMMENT ON COLUMN t.n IS 'x' ¦ ann> SELECT col_description('t'::regclass, 1)

its default privileges are saved with its transaction, and hold up nobody
ann> BEGIN ¦ ann> ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO bob ¦ CREATE TABLE other ()
ann> SAVEPOINT s ¦ ann> ALTER DEFAULT PRIVILEGES GRANT DELETE ON TABLES TO bob ¦ ann> ROLLBACK TO s ¦ ann> COMMIT
ann> ALTER DEFAULT PRIVILEGES IN SCHEMA public GRANT INSERT ON TABLES TO bob ¦ GRANT CREATE ON SCHEMA public TO ann
ann> CREATE TABLE t (n int) ¦ bob> INSERT INTO t VALUES (1) ¦ bob> DELETE FROM t ¦ bob> TABLE t

a written name needs its schema, and a stored one does not
CREATE SCHEMA s ¦ CREATE DOMAIN s.d AS int ¦ CREATE TABLE s.t () ¦ CREATE SEQUENCE s.q ¦ GRANT ALL ON s.q TO ann
GRANT CREATE ON SCHEMA public TO ann ¦ ALTER DOMAIN s.d OWNER TO ann ¦ ann> ALTER DOMAIN s.d SET NOT NULL
ann> CREATE TABLE a (n int CHECK (n::s.d > 0)) ¦ ann> CREATE TABLE b (n int DEFAULT nextval('s.q'))
ann> PREPARE p (s.d) AS SELECT $1 ¦ ann> SELECT 's.t'::regclass ¦ ann> SELECT pg_table_size('s.t')
ann> SELECT to_regtype('s.d') ¦ CREATE SCHEMA empty ¦ ann> GRANT SELECT ON ALL TABLES IN SCHEMA empty TO bob
CREATE TABLE t (n int DEFAULT nextval('s.q') CHECK (n::s.d > 0), m int) ¦ ALTER TABLE t OWNER TO ann
CREATE VIEW v AS SELECT 's.t'::regclass::text, 1::s.d::int AS n ¦ GRANT SELECT ON v TO ann ¦ ann> TABLE v
ann> INSERT INTO t DEFAULT VALUES ¦ ann> ALTER TABLE t ALTER m TYPE bigint ¦ ann> TABLE t ¦ ann> SELECT nextval('s.q')
CREATE SEQUENCE q ¦ ALTER SEQUENCE q OWNED BY t.m

a schema's owner drops what is in it
CREATE SCHEMA s AUTHORIZATION ann ¦ CREATE DOMAIN s.d AS int ¦ CREATE TABLE s.t (n int) ¦ CREATE INDEX i ON s.t (n)
GRANT USAGE ON SCHEMA s TO bob ¦ bob> DROP DOMAIN s.d ¦ bob> DROP INDEX s.i ¦ ann> ALTER DOMAIN s.d SET NOT NULL
ann> DROP DOMAIN s.d ¦ ann> DROP INDEX s.i ¦ REVOKE USAGE ON SCHEMA s FROM ann ¦ ann> DROP TABLE s.t

a serial column is no domain's, and its sequence is its table's
CREATE DOMAIN serial AS int CHECK (VALUE > 5) ¦ CREATE TABLE t (id serial) ¦ INSERT INTO t DEFAULT VALUES ¦ TABLE t
ALTER TABLE t OWNER TO ann ¦ ALTER SEQUENCE t_id_seq OWNER TO ann

a refresh needs no right to the schemas that it reads
CREATE SCHEMA s ¦ CREATE TABLE s.t AS SELECT 1 AS n ¦ CREATE MATERIALIZED VIEW m AS TABLE s.t
ALTER MATERIALIZED VIEW m OWNER TO ann ¦ REFRESH MATERIALIZED VIEW m ¦ GRANT SELECT ON s.t TO ann
ann> REFRESH MATERIALIZED VIEW m ¦ ann> TABLE s.t ¦ ALTER TABLE s.t OWNER TO ann ¦ ann> CREATE TEMP VIEW v AS TABLE s.t

a refresh runs as the owner
GRANT CREATE ON SCHEMA public TO ann ¦ CREATE TABLE hidden () ¦ CREATE TABLE n AS SELECT 1 AS n ¦ GRANT ALL ON n TO ann
ann> CREATE MATERIALIZED VIEW m AS SELECT current_user::text, has_table_privilege('public.hidden', 'SELECT'), 1 / n
  FROM n ¦ REFRESH MATERIALIZED VIEW m ¦ TABLE m ¦ UPDATE n SET n = 0 ¦ REFRESH MATERIALIZED VIEW m
SELECT current_user = 'ann'
"""


@scripts(SCRIPTS)
def test_scripts(script, url, postgres_url):
    assert_alike(script, url, postgres_url)
