"""Functions, procedures and `DO` answer as in PostgreSQL, also under conflicts, and after dumps and backups."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import psycopg
from conftest import PG_BIN, PROGRAM, new_cluster, run
from test_archive import ANY_TOKENS
from test_foreign_keys import answer
from twins import answers, assert_alike, connect, in_database, new_database, scripts

SCRIPTS = Path(__file__).with_name("routine_scripts.txt").read_text()


@scripts(SCRIPTS)
def test_routines_answer_alike(script, url, postgres_url):
    assert_alike(script, url, postgres_url)


SCHEMA = """
    CREATE TYPE stage AS ENUM ('new', 'done'); CREATE SCHEMA "In ner";
    CREATE FUNCTION "In ner".twice(n int) RETURNS int IMMUTABLE STRICT LANGUAGE sql AS 'SELECT n * 2';
    CREATE TABLE jobs (id int PRIMARY KEY CHECK ("In ner".twice(id) < 100), stage stage DEFAULT 'new',
        two int GENERATED ALWAYS AS ("In ner".twice(id)) STORED);
    CREATE INDEX ON jobs ("In ner".twice(id)); INSERT INTO jobs (id) VALUES (1), (2), (3);
    CREATE VIEW fresh AS SELECT id FROM jobs WHERE stage = 'new';
    CREATE FUNCTION list(most int DEFAULT "In ner".twice(1)) RETURNS SETOF fresh STABLE SECURITY DEFINER
        SET search_path = public, pg_temp LANGUAGE plpgsql
        AS $a$ BEGIN RETURN QUERY TABLE fresh ORDER BY 1 LIMIT most; END $a$;
    CREATE FUNCTION list(s stage, OUT j jobs, OUT t text) LANGUAGE sql
        AS $$ SELECT j, '$function$\\' FROM jobs j ORDER BY 1 $$;
    CREATE VIEW listed AS SELECT * FROM list(); CREATE PROCEDURE finish(INOUT k int) LANGUAGE sql
        AS $$ UPDATE jobs SET stage = 'done' WHERE id = k RETURNING two $$;
    CREATE TYPE "In ner".pair AS (a stage[], "B" varchar(3));
    CREATE FUNCTION paired(p "In ner".pair) RETURNS json LANGUAGE sql AS 'SELECT to_json(p)';
    COMMENT ON FUNCTION list(int) IS 'it''s new'; REVOKE ALL ON FUNCTION list(int) FROM PUBLIC;
    GRANT EXECUTE ON FUNCTION list(int) TO ann; ALTER PROCEDURE finish OWNER TO bob"""
DESCRIBED = """SELECT pg_get_function_identity_arguments(oid), pg_get_function_result(oid), prosrc, proconfig,
        prosecdef, obj_description(oid, 'pg_proc'), has_function_privilege('ann', oid, 'execute'),
        has_function_privilege('bob', oid, 'execute') FROM pg_proc WHERE proname IN ('twice', 'list', 'finish')
    ¦ TABLE listed ¦ SELECT * FROM list('new'::stage) ¦ CALL finish(1) ¦ INSERT INTO jobs VALUES (50)
    ¦ SELECT paired('({new},x)') ¦ SELECT paired('(,long)')
    ¦ DROP FUNCTION "In ner".twice ¦ SELECT * FROM jobs WHERE "In ner".twice(id) = 4 ¦ UPDATE jobs SET stage = 'new'"""


def test_dumps_and_backups_carry_routines(own_cluster, postgres_url, tmp_path):
    assert_dumps_and_backups_carry(SCHEMA, DESCRIBED, own_cluster, postgres_url, tmp_path)


def assert_dumps_and_backups_carry(schema, script, own_cluster, postgres_url, tmp_path):
    def described(url):
        return answers(url, " ".join(script.split()))

    with new_database(own_cluster.urls[0]) as ours, new_database(postgres_url) as theirs, connect(ours) as db:
        db.execute(schema)
        expected = described(ours)
        own_cluster.command("backup", tmp_path / "backup")
        run(PROGRAM, "archive", "backup", tmp_path / "archive", "--dir", own_cluster.dir)
        # An older one refuses a server that reports 16.
        if int(run(PG_BIN / "pg_dump", "--version").split()[2].split(".")[0]) >= 16:
            for origin, target in (ours, theirs), (theirs, ours):
                run(PG_BIN / "pg_dump", "-Fc", "-f", tmp_path / "dump", origin)
                restore = ["--exit-on-error", "--no-owner", "--clean", "--if-exists", "-d", target]
                run(PG_BIN / "pg_restore", *restore, tmp_path / "dump")
                assert described(target) == expected
    for command in (
        ["restore", "--trust-dates", tmp_path / "backup"],
        ["archive", "restore", tmp_path / "archive", ANY_TOKENS],
    ):
        with new_cluster() as fresh:
            run(PROGRAM, *command, "--dir", fresh.dir)
            assert described(in_database(fresh.urls[0], "twin")) == expected


def test_calls_from_many_connections_lose_no_write(cluster):
    schema = """
        CREATE TABLE stock (id int PRIMARY KEY, n int); INSERT INTO stock VALUES (1, 0);
        CREATE TABLE jobs (id int PRIMARY KEY, worker int); INSERT INTO jobs SELECT generate_series(1, 60);
        CREATE FUNCTION claim(who int) RETURNS SETOF jobs LANGUAGE plpgsql AS $$ BEGIN
            RETURN QUERY UPDATE jobs SET worker = who WHERE id IN (
                SELECT id FROM jobs WHERE worker IS NULL ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED) RETURNING *;
            BEGIN UPDATE stock SET n = n + 100; RAISE 'undone'; EXCEPTION WHEN OTHERS THEN END;
            UPDATE stock SET n = n + 1;
        END $$"""

    def work(url):
        claimed, calls = [], 0
        with connect(in_database(url, "twin")) as db:
            while True:
                with suppress(psycopg.errors.SerializationFailure):
                    rows = db.execute("SELECT id FROM claim(%s)", [1]).fetchall()
                    claimed, calls = claimed + rows, calls + 1
                    if not rows:
                        return claimed, calls

    with new_database(cluster.urls[0]) as url, connect(url) as db, ThreadPoolExecutor(4) as pool:
        db.execute(schema)
        claimed, calls = zip(*pool.map(work, cluster.urls[:4]), strict=True)
        assert sorted(id for rows in claimed for (id,) in rows) == list(range(1, 61))
        assert db.execute("SELECT n FROM stock").fetchone() == (sum(calls),)


def test_no_handler_swallows_a_lost_lease_or_a_refusal(cluster):
    guarded = "DO $$ BEGIN {}; EXCEPTION WHEN OTHERS OR SQLSTATE '55L01' THEN INSERT INTO t VALUES (9); END $$"
    with new_database(cluster.urls[0]) as url, connect(url) as db, connect(url) as other:
        db.execute("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)")
        db.execute("SELECT lease_acquire('t', 1, ttl => '1h')")
        db.execute(guarded.format("UPDATE t SET n = 1 WHERE id = 1"))
        other.execute("SELECT lease_revoke('t', 1)")
        assert answer(db, guarded.format("UPDATE t SET n = 2 WHERE id = 1")) == b"55L01"
        for refused in (
            "PERFORM lease_acquire('t', 2)",
            "COMMIT",
            "EXECUTE 'ROLLBACK'",
            "CREATE SUBSCRIPTION s CONNECTION '' PUBLICATION p",
        ):
            assert answer(other, guarded.format(refused)) == b"0A000"
        assert other.execute("TABLE t").fetchall() == [(1, 1)]
        assert answer(other, "DO $$ DECLARE s text := 'a'; BEGIN LOOP s := s || s; END LOOP; END $$")[:2] in (
            b"53",
            b"54",
        )


def test_no_table_or_definition_holds_a_composite_value(cluster):
    with new_database(cluster.urls[0]) as url, connect(url) as db:
        db.execute("CREATE TYPE pair AS (a int, b date); CREATE TABLE t (a int)")
        for sql in [
            "ALTER TABLE t ADD p pair",
            "CREATE TABLE u (rows t[])",
            "CREATE DOMAIN d AS pair",
            "CREATE TYPE nested AS (p pair)",
            "CREATE VIEW v AS SELECT ('(1,today)'::pair).b",
            "CREATE VIEW v AS SELECT (ROW(1)::t).a",
            "ALTER TABLE t ADD CHECK (((a, NULL)::pair).a > 0)",
        ]:
            assert answer(db, sql) == b"0A000", sql
        assert db.execute("SELECT a FROM unnest(%s::pair[])", [[(1, None), (2, "2020-01-02")]]).fetchall() == [
            (1,),
            (2,),
        ]


def test_a_row_is_never_told_the_wrong_type(cluster):
    with new_database(cluster.urls[0]) as url, connect(url) as db:
        db.execute("CREATE TYPE pair AS (a int, b text); CREATE TABLE t AS SELECT 1 AS id")
        for value in "(1, 'x')::pair", "ARRAY[(1, 'x')::pair]", "NULL::pair", "t":
            assert answer(db, f"SELECT pg_typeof({value}) FROM t") == b"0A000", value
        assert db.execute("SELECT pg_typeof(ROW(1, 'x'))::text").fetchone() == ("record",)
