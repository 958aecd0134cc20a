"""Schemas, databases and `search_path` answer as in PostgreSQL, also after dumps and backups."""

import psycopg
import pytest
from conftest import PG_BIN, PROGRAM, new_cluster, run
from twins import answers, as_role, assert_alike, connect, in_database, new_database, scripts

SCRIPTS = """
names
CREATE SCHEMA a ¦ CREATE SCHEMA a ¦ CREATE SCHEMA IF NOT EXISTS a ¦ CREATE SCHEMA "B.c" ¦ CREATE SCHEMA pg_x
CREATE TABLE a.t (id serial PRIMARY KEY, v text UNIQUE) ¦ CREATE TABLE "B.c".t (id serial PRIMARY KEY, v text UNIQUE)
CREATE TABLE c.t () ¦ TABLE t ¦ TABLE c.t ¦ INSERT INTO c.t VALUES (1) ¦ DROP TABLE c.t ¦ DROP TABLE IF EXISTS c.t
INSERT INTO a.t (v) VALUES ('a') ¦ INSERT INTO "B.c".t (v) VALUES ('b'), ('c') ¦ SELECT a.t.v FROM twin.a.t
SET search_path = none, "B.c", a ¦ TABLE t ¦ SELECT current_schema, current_schemas(true), current_database()
SHOW search_path ¦ SELECT 'a.t'::regclass::text, '"B.c".t'::regclass::text, to_regclass('public.t') IS NULL
SELECT nextval('t_id_seq'), nextval('a.t_id_seq'), pg_get_serial_sequence('t', 'id')
CREATE VIEW v AS SELECT t.v, o.v AS w FROM t JOIN a.t o USING (id) ¦ SET search_path = a ¦ TABLE "B.c".v ¦ TABLE v
SELECT table_schema, table_name, column_default FROM information_schema.columns WHERE table_name IN ('t', 'v')
SELECT schemaname, indexname, indexdef FROM pg_indexes WHERE tablename = 't'
SELECT relnamespace::regnamespace::text, pg_table_is_visible(oid) FROM pg_class WHERE relname = 't'
SET search_path = '' ¦ CREATE TABLE u () ¦ SELECT current_schema ¦ INSERT INTO a.t (v) VALUES ('d') RETURNING *
DROP SCHEMA a ¦ DROP SCHEMA a CASCADE ¦ TABLE "B.c".v ¦ TABLE "B.c".t ¦ DROP SCHEMA a ¦ DROP SCHEMA IF EXISTS a

plans follow their names
CREATE SCHEMA a ¦ CREATE TABLE t (id int PRIMARY KEY, v text) ¦ INSERT INTO t VALUES (1, 'public')
SET search_path = a, public ¦ PREPARE q AS SELECT v FROM t WHERE id = 1 ¦ EXECUTE q ¦ TABLE t
CREATE TABLE t (id int PRIMARY KEY, v text) ¦ INSERT INTO t VALUES (1, 'a') ¦ TABLE t
BEGIN ¦ SET LOCAL search_path = public ¦ EXECUTE q ¦ TABLE t ¦ COMMIT ¦ EXECUTE q
ALTER SCHEMA a RENAME TO b ¦ EXECUTE q ¦ TABLE t ¦ SELECT set_config('search_path', 'b', false) ¦ EXECUTE q
BEGIN ¦ DROP SCHEMA b CASCADE ¦ EXECUTE q ¦ ROLLBACK ¦ EXECUTE q ¦ RESET search_path ¦ EXECUTE q
CREATE SEQUENCE s ¦ CREATE SEQUENCE b.s START 50 ¦ SELECT nextval('s') ¦ SET search_path = b ¦ SELECT nextval('s')

moves
CREATE SCHEMA a ¦ CREATE TYPE a.e AS ENUM ('x') ¦ CREATE TYPE e AS ENUM ('y') ¦ CREATE DOMAIN a.d AS a.e
CREATE TABLE t (id serial PRIMARY KEY, e a.e DEFAULT 'x', f e[], d a.d) ¦ CREATE VIEW v AS SELECT id, 'x'::a.e FROM t
CREATE TABLE a.child (id int REFERENCES t ON DELETE CASCADE) ¦ INSERT INTO a.child VALUES (1)
ALTER TABLE t SET SCHEMA a ¦ INSERT INTO t DEFAULT VALUES ¦ INSERT INTO a.t DEFAULT VALUES ¦ TABLE v
INSERT INTO a.child VALUES (1) ¦ SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE contype = 'f'
SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'a.t'::regclass AND attnum > 0
SELECT udt_schema, udt_name, domain_schema, column_default FROM information_schema.columns WHERE table_name = 't'
SELECT relname FROM pg_class WHERE relnamespace = 'a'::regnamespace ¦ ALTER SEQUENCE a.t_id_seq SET SCHEMA public
ALTER TYPE e SET SCHEMA a ¦ ALTER DOMAIN a.d SET SCHEMA public ¦ SELECT 'x'::d, 'x'::a.e
ALTER VIEW v SET SCHEMA a ¦ CREATE TABLE t () ¦ ALTER TABLE t SET SCHEMA a ¦ ALTER TABLE t SET SCHEMA none
DELETE FROM a.t ¦ TABLE a.child ¦ CREATE TABLE u (n int, e a.e) ¦ DROP SCHEMA a CASCADE ¦ INSERT INTO u VALUES (1, 'x')

without public
DROP SCHEMA public ¦ CREATE TABLE t () ¦ CREATE SCHEMA public ¦ CREATE TABLE t () ¦ GRANT ALL ON t TO ann
ann> TABLE t ¦ ann> TABLE public.t ¦ GRANT ALL ON SCHEMA public TO PUBLIC ¦ ann> TABLE t
CREATE SCHEMA x ¦ CREATE EXTENSION "uuid-ossp" SCHEMA x ¦ SELECT uuid_generate_v4() IS NULL
CREATE TABLE u (id uuid DEFAULT x.uuid_generate_v4()) ¦ INSERT INTO u DEFAULT VALUES
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef

privileges
ann> CREATE SCHEMA ann ¦ ann> CREATE TABLE t () ¦ GRANT CREATE ON DATABASE twin TO ann ¦ ann> CREATE SCHEMA ann
ann> CREATE TABLE t (id serial PRIMARY KEY) ¦ ann> SELECT current_schema ¦ ann> GRANT ALL ON t, t_id_seq TO bob
bob> TABLE ann.t ¦ bob> SELECT nextval('ann.t_id_seq') ¦ bob> SET search_path = ann ¦ bob> TABLE t
bob> DELETE FROM ann.t WHERE id = 1 ¦ ann> GRANT USAGE ON SCHEMA ann TO bob ¦ bob> INSERT INTO t DEFAULT VALUES
bob> TABLE t ¦ bob> CREATE TABLE u () ¦ bob> DROP SCHEMA ann ¦ bob> ALTER SCHEMA ann RENAME TO b
SELECT has_schema_privilege('bob', 'ann', 'USAGE'), has_schema_privilege('bob', 'ann', 'CREATE')
SELECT nspacl::text, nspowner::regrole::text FROM pg_namespace WHERE nspname = 'ann'
ann> REVOKE USAGE ON SCHEMA ann FROM bob ¦ bob> TABLE t ¦ CREATE VIEW v AS TABLE ann.t ¦ GRANT SELECT ON v TO bob
bob> TABLE public.v ¦ ann> CREATE DATABASE other ¦ ann> DROP DATABASE twin ¦ ann> CREATE SCHEMA x AUTHORIZATION bob

default privileges
CREATE SCHEMA a AUTHORIZATION ann ¦ ann> GRANT USAGE ON SCHEMA a TO bob ¦ ann> CREATE TABLE a.old ()
ann> ALTER DEFAULT PRIVILEGES IN SCHEMA a GRANT SELECT ON TABLES TO bob
ALTER DEFAULT PRIVILEGES FOR ROLE ann GRANT INSERT ON TABLES TO bob
ann> ALTER DEFAULT PRIVILEGES GRANT USAGE ON SEQUENCES TO PUBLIC
bob> ALTER DEFAULT PRIVILEGES FOR ROLE ann GRANT ALL ON TABLES TO bob
ann> CREATE TABLE a.t (id serial) ¦ ann> CREATE VIEW a.v AS TABLE a.t ¦ bob> INSERT INTO a.t DEFAULT VALUES
bob> TABLE a.v ¦ bob> DELETE FROM a.t ¦ bob> TABLE a.old ¦ SELECT unnest(defaclacl)::text FROM pg_default_acl
GRANT SELECT ON ALL TABLES IN SCHEMA a TO bob ¦ bob> TABLE a.old ¦ DROP ROLE bob
ann> ALTER DEFAULT PRIVILEGES IN SCHEMA a REVOKE ALL ON TABLES FROM bob ¦ ann> CREATE TABLE a.u () ¦ bob> TABLE a.u

settings of a role
ALTER DATABASE twin SET timezone = 'Asia/Tokyo' ¦ ALTER DATABASE twin SET statement_timeout = '1min'
ALTER ROLE ann SET search_path = a, "B" ¦ ALTER ROLE ann SET statement_timeout = '2min' ¦ ALTER ROLE ann SET none = 1
ALTER ROLE bob SET default_transaction_read_only = on ¦ SELECT rolconfig FROM pg_roles WHERE rolname = 'ann'
ann> SHOW search_path ¦ ann> SHOW timezone ¦ ann> SET statement_timeout = 0 ¦ ann> RESET ALL
ann> SHOW statement_timeout ¦ bob> SHOW statement_timeout ¦ bob> CREATE TEMP TABLE t ()
ann> ALTER ROLE bob RESET ALL ¦ ALTER ROLE ann RESET ALL ¦ SELECT rolconfig FROM pg_roles WHERE rolname = 'ann'

checks that are not valid
CREATE TABLE t (n int, m int) ¦ INSERT INTO t VALUES (0, 0), (1, 1) ¦ ALTER TABLE t ADD CHECK (n > 0) NOT VALID
INSERT INTO t VALUES (0) ¦ UPDATE t SET m = 2 ¦ ALTER TABLE t ALTER n TYPE numeric
SELECT convalidated, pg_get_constraintdef(oid) LIKE '% NOT VALID' FROM pg_constraint WHERE conname = 't_n_check'
ALTER TABLE t VALIDATE CONSTRAINT t_n_check ¦ DELETE FROM t WHERE n = 0 ¦ GRANT ALL ON t TO ann ¦ ann> BEGIN
ann> UPDATE t SET n = 5 ¦ ALTER TABLE t VALIDATE CONSTRAINT t_n_check ¦ ann> COMMIT
SELECT convalidated FROM pg_constraint WHERE conname = 't_n_check'

like
CREATE TABLE t (id int GENERATED ALWAYS AS IDENTITY (START 5) PRIMARY KEY, s serial, v varchar(5) DEFAULT 'a' UNIQUE,
  n int NOT NULL CHECK (n > 0), g int GENERATED ALWAYS AS (n * 2) STORED)
CREATE INDEX ON t (n, v) ¦ COMMENT ON COLUMN t.n IS 'n' ¦ CREATE VIEW v AS SELECT 1 AS one
CREATE TABLE t1 (a int, LIKE t, b int, LIKE v) ¦ CREATE TABLE t2 (LIKE t INCLUDING ALL)
CREATE TABLE t3 (LIKE t INCLUDING ALL EXCLUDING INDEXES EXCLUDING IDENTITY) ¦ CREATE TABLE t4 (n int, LIKE t)
CREATE TABLE t4 (LIKE none) ¦ CREATE TABLE t4 (LIKE t_s_seq) ¦ ann> CREATE TEMP TABLE t4 (LIKE t)
INSERT INTO t2 (n) VALUES (1) RETURNING * ¦ INSERT INTO t2 (n) VALUES (0) ¦ SELECT col_description('t2'::regclass, 4)
SELECT table_name, column_name, ordinal_position, is_nullable, column_default, is_identity, is_generated
  FROM information_schema.columns WHERE table_schema = 'public'
SELECT indexdef FROM pg_indexes WHERE schemaname = 'public'
"""

OBJECTS = """
    CREATE SCHEMA a AUTHORIZATION ann; CREATE SCHEMA "B.c"; COMMENT ON SCHEMA a IS 'first';
    GRANT USAGE ON SCHEMA a TO bob; CREATE EXTENSION "uuid-ossp" SCHEMA a; CREATE TYPE a.e AS ENUM ('x', 'y');
    ALTER DEFAULT PRIVILEGES FOR ROLE ann IN SCHEMA a GRANT SELECT ON TABLES TO bob;
    CREATE TABLE a.t (id serial PRIMARY KEY, e a.e DEFAULT 'y', u uuid DEFAULT a.uuid_generate_v4());
    CREATE TABLE "B.c".t (id int GENERATED ALWAYS AS IDENTITY, parent int REFERENCES a.t); CREATE INDEX ON "B.c".t (id);
    CREATE TABLE t (n int); CREATE TABLE "a.t" (n serial); INSERT INTO t VALUES (7); INSERT INTO "a.t" DEFAULT VALUES;
    INSERT INTO a.t (e) VALUES ('x'), ('y'), ('y'); INSERT INTO "B.c".t (parent) VALUES (1), (3);
    CREATE VIEW "B.c".v AS SELECT e, parent FROM a.t JOIN "B.c".t c USING (id); COMMENT ON TABLE a.t IS 't';
    CREATE MATERIALIZED VIEW a.m AS SELECT e, count(*) FROM "B.c".v GROUP BY e; CREATE UNIQUE INDEX ON a.m (e);
    CREATE VIEW over AS TABLE a.m; CREATE MATERIALIZED VIEW empty AS TABLE over WITH NO DATA
"""
DESCRIBED = """
TABLE t ¦ TABLE "a.t" ¦ TABLE "B.c".v ¦ TABLE over ¦ TABLE empty ¦ INSERT INTO "B.c".t (parent) VALUES (9)
INSERT INTO a.t DEFAULT VALUES RETURNING id > 3, e ¦ INSERT INTO "a.t" DEFAULT VALUES RETURNING n > 1
SELECT nextval('"B.c".t_id_seq') > 2 ¦ REFRESH MATERIALIZED VIEW empty ¦ TABLE empty ¦ TABLE scratch
SELECT nspacl::text, obj_description(oid, 'pg_namespace') FROM pg_namespace WHERE nspname = 'a'
SELECT defaclacl::text FROM pg_default_acl ¦ SELECT indexdef FROM pg_indexes WHERE schemaname IN ('a', 'B.c')
""".strip().replace("\n", " ¦ ")


@scripts(SCRIPTS)
def test_scripts(script, url, postgres_url):
    assert_alike(script, url, postgres_url)


def test_databases_are_apart(cluster):
    first, second = cluster.urls[:2]
    with new_database(first) as twin, connect(twin) as inside, connect(second) as outside:
        inside.execute("CREATE TABLE apart (id int PRIMARY KEY); SELECT pg_advisory_lock(1)")
        seen = "SELECT count(*), pg_try_advisory_lock(1) FROM pg_class WHERE relname = 'apart'"
        assert outside.execute(seen).fetchone() == (0, True)
        inside.execute("GRANT ALL ON apart TO ann; REVOKE CONNECT ON DATABASE twin FROM PUBLIC")
        assert answers(second, "ann> TABLE twin.public.apart")[0][1] == b"0A000"
        with pytest.raises(psycopg.OperationalError, match="permission denied for database"):
            connect(as_role(in_database(second, "twin"), "ann"))
        with pytest.raises(psycopg.errors.ObjectInUse):
            inside.execute("DROP DATABASE twin")
    with pytest.raises(psycopg.OperationalError, match='database "twin" does not exist'):
        connect(in_database(second, "twin"))


def test_other_nodes_see_a_name_hidden_at_once(cluster):
    with new_database(cluster.urls[0]) as twin, connect(twin) as db:
        db.execute("CREATE SCHEMA a; CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
        with connect(in_database(cluster.urls[1], "twin")) as reader:
            reader.execute("SET search_path = a, public")
            for change, count in [("CREATE TABLE a.t (id int PRIMARY KEY)", 0), ("DROP TABLE a.t", 1)] * 5:
                db.execute(change)
                assert len(reader.execute("SELECT id FROM t WHERE id = 1", prepare=True).fetchall()) == count


@pytest.mark.parametrize("removal", ["ALTER SCHEMA a RENAME TO old", "DROP SCHEMA a CASCADE"])
def test_lost_keys_stay_lost_in_a_schema_that_takes_the_name(url, removal):
    made = "CREATE SCHEMA a; CREATE TABLE a.t (id int PRIMARY KEY)"
    with new_database(url) as twin, connect(twin) as db, connect(twin) as holder:
        db.execute(made)
        holder.execute("SELECT lease_acquire('a.t', 1)")
        # It waits for the lease to end.
        db.execute(removal)
        db.execute(made)
        with pytest.raises(psycopg.Error) as refusal:
            holder.execute("INSERT INTO a.t VALUES (1)")
        assert refusal.value.sqlstate == "55L01"
        holder.execute("INSERT INTO a.t VALUES (2)")


def test_import_and_feed_use_the_database_and_path_of_their_url(url, tmp_path):
    (rows := tmp_path / "rows.csv").write_text("v\nimported\n")
    with new_database(url) as twin, connect(twin) as db:
        db.execute("CREATE SCHEMA a; ALTER DATABASE twin SET search_path = a; CREATE TABLE meant (v text)")
        db.execute("CREATE TABLE a.meant (v text PRIMARY KEY) WITH (keep_changes = '1 hour')")
        run(PROGRAM, "import", "meant", rows, "--url", twin)
        assert db.execute("TABLE a.meant").fetchall() == [("imported",)]
        assert "imported" in run(PROGRAM, "feed", "meant", "--snapshot", "--once", "--url", twin)


def test_dumps_and_backups_carry_them(own_cluster, postgres_url, tmp_path):
    source = own_cluster.urls[0]
    with new_database(source) as ours, new_database(postgres_url) as theirs:
        for url in source, ours, theirs:
            answers(url, OBJECTS)
        with connect(ours) as db:
            db.execute("CREATE TEMP TABLE scratch (n serial); ALTER ROLE ann SET search_path = a, public")
            own_cluster.command("backup", tmp_path / "backup")
        # An older one refuses a server that reports 16.
        dumps = int(run(PG_BIN / "pg_dump", "--version").split()[2].split(".")[0]) >= 16
        routes = [(ours, postgres_url), (theirs, source), (ours, source)] * dumps
        for place, (origin, _) in enumerate(routes):
            run(PG_BIN / "pg_dump", "-Fd", "-j3", "-f", tmp_path / f"dump{place}", origin)
        expected = answers(theirs, DESCRIBED)
        assert answers(ours, DESCRIBED) == expected
        for place, (_, target) in enumerate(routes):
            other = "leasegrid" if target == postgres_url else "postgres"
            answers(target, f"CREATE DATABASE copy ¦ CREATE ROLE {other} SUPERUSER")
            run(PG_BIN / "pg_restore", "-e", "-j3", "-d", in_database(target, "copy"), tmp_path / f"dump{place}")
            assert answers(in_database(target, "copy"), DESCRIBED) == expected
            answers(target, f"DROP DATABASE copy ¦ DROP ROLE {other}")
        answers(source, 'DROP SCHEMA a, "B.c" CASCADE')
    with new_cluster() as fresh:
        answers(fresh.urls[0], "ALTER DATABASE leasegrid SET default_transaction_read_only = on")
        fresh.command("restore", "--trust-dates", tmp_path / "backup")
        answers(fresh.urls[0], "BEGIN READ WRITE; ALTER DATABASE leasegrid RESET ALL; COMMIT")
        for url in fresh.urls[0], in_database(fresh.urls[0], "twin"):
            assert answers(url, DESCRIBED) == expected
            assert answers(url, "ann> SELECT current_schema")[0][1][1] == [[b"a"]]
