"""Two databases of different locales each have every kind of object, in forms that restores have failed on. A restore that
is interrupted must leave no trace of them. Both kinds of backup must then bring all back, into a cluster that has used
their numbers for objects of its own."""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import psycopg
from cluster import BIN, cli
from lib import cluster, verdict

FLAGS = "--memory-mib 256 --row-cache-mib 16 --threads 1"
FIRST = """CREATE ROLE bob REPLICATION CREATEDB CONNECTION LIMIT 3; GRANT pg_read_all_data TO bob;
    ALTER ROLE bob SET leasegrid.share = 5"""
EACH = """CREATE SCHEMA app AUTHORIZATION bob; CREATE EXTENSION "uuid-ossp" SCHEMA app; CREATE SEQUENCE app.tickets;
    CREATE TYPE app.mood AS ENUM ('a', 'b'); ALTER TYPE app.mood RENAME VALUE 'b' TO 'c'; CREATE TYPE app.pair AS (m app.mood);
    CREATE DOMAIN app.word AS text CHECK (lower(VALUE) <> 'ü');
    CREATE FUNCTION app.is_first(m app.mood) RETURNS bool IMMUTABLE LANGUAGE sql AS $$SELECT m = 'a'$$;
    CREATE TABLE line (id serial PRIMARY KEY, m app.mood CHECK (app.is_first(m)), w app.word, up int REFERENCES line);
    CREATE INDEX ON line (app.is_first(m)); INSERT INTO line (m, w) VALUES ('a', 'Ö');
    CREATE TABLE trigger (n int); CREATE TABLE record (n int);
    CREATE FUNCTION rows_of(public.trigger, public.line[]) RETURNS SETOF public.record LANGUAGE sql AS 'SELECT 1';
    CREATE FUNCTION same() RETURNS trigger SECURITY DEFINER LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
    CREATE TRIGGER t BEFORE UPDATE ON line FOR EACH ROW WHEN (OLD.* IS DISTINCT FROM NEW.*) EXECUTE FUNCTION same();
    ALTER TABLE line ADD twice int GENERATED ALWAYS AS (id * 2) STORED, ENABLE ALWAYS TRIGGER t;
    CREATE PROCEDURE p(a int, OUT b text) LANGUAGE sql AS $$SELECT ''$$; ALTER PROCEDURE p OWNER TO bob;
    CREATE PROCEDURE p(a int, b text) LANGUAGE sql AS 'SELECT 1';
    CREATE VIEW ring AS SELECT id, m FROM line;
    CREATE FUNCTION around() RETURNS SETOF ring STABLE LANGUAGE sql AS 'SELECT id, m FROM public.line';
    CREATE OR REPLACE VIEW ring AS SELECT id, m FROM around();
    CREATE MATERIALIZED VIEW kept AS SELECT id FROM ring;
    CREATE PUBLICATION few FOR TABLE line WITH (publish = 'insert'); ALTER PUBLICATION few OWNER TO bob;
    CREATE PUBLICATION many FOR ALL TABLES; COMMENT ON PUBLICATION many IS 'all';
    GRANT SELECT (id) ON line TO bob; ALTER DEFAULT PRIVILEGES IN SCHEMA app GRANT SELECT ON TABLES TO bob"""
ANSWERS = "SELECT lower(w), twice, (SELECT m::text FROM ring), (TABLE kept) FROM line"
OWN = ";".join(f"CREATE DOMAIN d{n} AS int CHECK (VALUE > {n})" for n in range(60))


def run(c, sql, database="leasegrid"):
    with psycopg.connect(c.url(1), autocommit=True, dbname=database) as db:
        cursor = db.execute(sql)
        return cursor.fetchall() if cursor.description else None


def definitions(c):
    """Without those of the target itself."""
    script = json.loads(run(c, "SELECT leasegrid_definitions()::text")[0][0])
    return {own for own in script["before_rows"] + script["after_rows"] if "junk" not in own}


def state(c):
    return definitions(c), [run(c, ANSWERS, database) for database in ("leasegrid", "second")]


def interrupt_restore(c, backup):
    """As a pipe, a file passes its check, and then turns out empty."""
    file = Path(backup, "line/00000.parquet")
    rows, before = file.read_bytes(), definitions(c)
    file.unlink()
    os.mkfifo(file)
    with subprocess.Popen([BIN, "restore", backup, "--highest-token=0", "--url", c.url(1)]) as restore:
        file.write_bytes(rows)
        while definitions(c) == before:
            assert restore.poll() is None
        file.write_bytes(b"")
    file.unlink()
    file.write_bytes(rows)
    return {own for own in definitions(c) ^ before if "bob" not in own or not own.startswith(("ALTER ROLE", "GRANT"))}


with tempfile.TemporaryDirectory() as folder:
    ways, wrong = {"portable": [], "archive": ["archive"]}, {}
    with cluster(FLAGS, 6) as c:
        run(c, "CREATE DATABASE second LOCALE 'C'")
        run(c, FIRST), run(c, EACH), run(c, EACH, "second")
        saved = state(c)
        for way, words in ways.items():
            assert (said := cli(*words, "backup", f"{folder}/{way}", "--url", c.url(1)))[0] == 0, said
    for way, words in ways.items():
        with cluster(FLAGS, 6) as c:
            run(c, "CREATE DATABASE junk"), run(c, OWN, "junk")
            if way == "portable":
                wrong["interrupted"] = interrupt_restore(c, f"{folder}/{way}")
            said = cli(*words, "restore", f"{folder}/{way}", "--highest-token=0", "--url", c.url(1))
            assert said[0] == 0, said
            restored = state(c)
            wrong[way] = restored[0] ^ saved[0] or restored[1] != saved[1] and restored[1]
sys.exit(verdict("no difference", wrong, not any(wrong.values())))
