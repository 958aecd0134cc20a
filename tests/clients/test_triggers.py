"""Triggers fire as in PostgreSQL, on every route that writes, and after dumps and backups."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest
from test_foreign_keys import answer
from test_routines import assert_dumps_and_backups_carry
from twins import assert_alike, connect, in_database, new_database, scripts

LOGGER = """CREATE TABLE log (n serial PRIMARY KEY, what text);
    CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO log (what) VALUES (concat_ws(' ', TG_TABLE_NAME, TG_NAME, TG_OP, OLD, NEW));
        IF TG_OP = 'DELETE' THEN RETURN OLD; END IF; RETURN NEW; END $$"""
# Undone firings use up numbers, so only the order counts.
LOG = "SELECT row_number() OVER (ORDER BY n), what FROM log"
SCRIPTS = Path(__file__).with_name("trigger_scripts.txt").read_text()


@scripts(SCRIPTS)
def test_triggers_fire_alike(script, url, postgres_url):
    assert_alike(script.replace("LOGGER", LOGGER).replace("¦ LOG", f"¦ {LOG}"), url, postgres_url)


def test_dumps_and_backups_carry_triggers_and_fire_none(own_cluster, postgres_url, tmp_path):
    schema = f"""{LOGGER}; CREATE TYPE stage AS ENUM ('new', 'done'); CREATE SCHEMA "In ner";
        CREATE TABLE "In ner".t (id int PRIMARY KEY, "S" stage, up int REFERENCES "In ner".t);
        ALTER TABLE "In ner".t DISABLE TRIGGER ALL;
        CREATE TRIGGER "a'b" BEFORE INSERT OR UPDATE OF "S" ON "In ner".t FOR EACH ROW WHEN (NEW."S" = 'new')
            EXECUTE FUNCTION note('it''s', 2);
        CREATE TRIGGER whole AFTER UPDATE ON "In ner".t REFERENCING OLD TABLE o NEW TABLE "N" EXECUTE FUNCTION note();
        CREATE CONSTRAINT TRIGGER late AFTER UPDATE ON "In ner".t INITIALLY DEFERRED FOR EACH ROW
            WHEN (OLD.* IS DISTINCT FROM NEW.*) EXECUTE FUNCTION note();
        CREATE TRIGGER off AFTER INSERT ON "In ner".t EXECUTE FUNCTION note();
        ALTER TABLE "In ner".t DISABLE TRIGGER off, ENABLE ALWAYS TRIGGER whole;
        COMMENT ON TRIGGER whole ON "In ner".t IS 'all rows'; INSERT INTO "In ner".t VALUES (1, 'new'), (2, 'done')"""
    described = f"""SELECT tgname, tgtype, tgenabled, tgnargs, tgdeferrable, tgnewtable,
            obj_description(oid, 'pg_trigger') FROM pg_trigger WHERE NOT tgisinternal
        ¦ BEGIN ¦ INSERT INTO "In ner".t VALUES (3, 'new') ¦ UPDATE "In ner".t SET "S" = 'new' WHERE id < 3 ¦ {LOG}
        ¦ SET CONSTRAINTS ALL IMMEDIATE ¦ {LOG} ¦ ROLLBACK ¦ DROP FUNCTION note"""
    assert_dumps_and_backups_carry(schema, described, own_cluster, postgres_url, tmp_path)


def test_copy_and_pipelines_fire_triggers(url, postgres_url):
    def play(url):
        with new_database(url) as url, connect(url) as db, db.cursor() as cursor:
            db.execute(f"""{LOGGER}; CREATE TABLE t (id int PRIMARY KEY, v int);
                CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                    NEW.v := (SELECT count(*) FROM t); RETURN CASE WHEN NEW.id % 3 > 0 THEN NEW END; END $$;
                CREATE TRIGGER f BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION f();
                CREATE TRIGGER b BEFORE INSERT OR UPDATE ON t EXECUTE FUNCTION note();
                CREATE TRIGGER r AFTER INSERT OR UPDATE OR DELETE ON t FOR EACH ROW EXECUTE FUNCTION note();
                CREATE TRIGGER s AFTER INSERT OR UPDATE ON t EXECUTE FUNCTION note()""")
            counts = []
            for rows in range(1, 8), []:
                with cursor.copy("COPY t FROM STDIN") as copy:
                    copy.write("".join(f"{id}\t0\n" for id in rows))
                counts.append(cursor.rowcount)
            for sql in (
                "INSERT INTO t VALUES (%s + 20)",
                "UPDATE t SET v = 9 WHERE id = %s",
                "DELETE FROM t WHERE id = %s",
            ):
                cursor.executemany(sql, [[id] for id in range(1, 6)])
                counts.append(cursor.rowcount)
            db.execute("EXPLAIN ANALYZE UPDATE t SET v = 0 WHERE id = 7")
            return counts, answer(db, "TABLE t"), answer(db, LOG)

    assert play(url) == play(postgres_url)


def test_a_folded_trigger_stays_at_the_owner_and_follows_its_definition(cluster):
    body = "CREATE OR REPLACE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN {}; RETURN NEW; END'"
    update = "UPDATE t SET v = v + 1 WHERE id = 1 RETURNING edits"
    with (
        new_database(cluster.urls[0]) as url,
        connect(url) as db,
        connect(in_database(cluster.urls[1], "twin")) as other,
    ):
        db.execute("CREATE TABLE t (id int PRIMARY KEY, v int, edits int); INSERT INTO t VALUES (1, 0, 0)")
        db.execute(body.format("NEW.edits := OLD.edits + 1"))
        for change, edits, is_at_owner in [
            ("SELECT", 0, True),
            ("CREATE TRIGGER f BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION f()", 1, True),
            (body.format("NEW.edits := OLD.edits + 10"), 11, True),
            (body.format("SELECT edits + 100 INTO NEW.edits FROM t"), 111, False),
            ("DROP TRIGGER f ON t", 111, True),
        ]:
            db.execute(change)
            assert other.execute(update, prepare=True).fetchall() == [(edits,)]
            assert ("row's owner" in db.execute(f"EXPLAIN {update}").fetchone()[0]) == is_at_owner


def test_attempts_that_start_again_fire_each_trigger_once(cluster):
    def work(url):
        done = 0
        with connect(in_database(url, "twin")) as db:
            while done < 15:
                try:
                    # Moving the key makes the other writers start again.
                    done += db.execute("UPDATE t SET id = id + 1").rowcount
                except (psycopg.errors.SerializationFailure, psycopg.errors.DeadlockDetected):
                    continue

    with new_database(cluster.urls[0]) as url, connect(url) as db, ThreadPoolExecutor(3) as pool:
        db.execute(f"""{LOGGER}; CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (0);
            CREATE TRIGGER b BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION note();
            CREATE TRIGGER a AFTER UPDATE ON t FOR EACH ROW EXECUTE FUNCTION note()""")
        list(pool.map(work, cluster.urls[:3]))
        expected = [(f"t {name} UPDATE ({id}) ({id + 1})",) for id in range(45) for name in "ab"]
        assert sorted(db.execute("SELECT what FROM log").fetchall()) == sorted(expected)


def test_what_triggers_lack_is_refused(cluster):
    with new_database(cluster.urls[0]) as url, connect(url) as db:
        db.execute(f"{LOGGER}; CREATE TABLE t (id int); CREATE VIEW v AS TABLE t")
        for sql in [
            "CREATE TRIGGER a INSTEAD OF INSERT ON v FOR EACH ROW EXECUTE FUNCTION note()",
            "CREATE TRIGGER a AFTER INSERT ON v EXECUTE FUNCTION note()",
            "CREATE CONSTRAINT TRIGGER a AFTER INSERT ON t FROM log FOR EACH ROW EXECUTE FUNCTION note()",
            "CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM array_upper(TG_ARGV, 1); END'",
            "CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM TG_ARGV[1:2]; END'",
            "CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM own(TG_ARGV); END'",
            "CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM (TG_ARGV || TG_OP)[0]; END'",
            """CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE a text[] := '{id}'; BEGIN
                IF TG_NARGS > 0 THEN a := TG_ARGV; END IF; PERFORM a[1]; END $$""",
        ]:
            assert answer(db, sql) == b"0A000", sql


@pytest.mark.parametrize(
    "body",
    [
        "NEW.v := TG_ARGV",
        'NEW.v := "tg_argv"',
        "a := TG_ARGV; NEW.v := own.a::text[]",
        "s := TG_ARGV",
        "DECLARE t text := TG_ARGV; BEGIN END",
        "a[1] := TG_ARGV",
        "SELECT TG_ARGV INTO a",
        "FOR a IN SELECT TG_ARGV LOOP END LOOP",
        "EXECUTE 'SELECT $1[0]' INTO s USING TG_ARGV",
        "RAISE NOTICE '%', TG_ARGV",
        "CASE TG_ARGV WHEN a THEN END CASE",
        "PERFORM TG_ARGV IS DISTINCT FROM a",
        "TG_ARGV[1] := 'x'",
        "LOOP s := a[0]; a := TG_ARGV; END LOOP",
        "a := TG_ARGV; LOOP s := a[0]; a := '{x}'; END LOOP",
        "a := '{x}'; IF s = '' THEN a := TG_ARGV; END IF; b := a; s := b[0]",
    ],
)
def test_the_arguments_never_lose_their_lower_bound(db, body):
    block = f"<<own>> DECLARE a text[]; b text[]; s text; BEGIN {body}; END"
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="TG_ARGV"):
        db.execute(f"CREATE FUNCTION unbounded() RETURNS trigger LANGUAGE plpgsql AS $$ {block} $$")
