"""A `STABLE` function sees what its calling statement has written: as an `AFTER` trigger, under `COPY`, and after a load."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

CONTROL = bool(os.environ.get("CONTROL"))
ROWS = 10 if CONTROL else 120_000


def trigger(table, when, body):
    db.execute(f"""CREATE TABLE {table} (id int PRIMARY KEY, seen bigint);
        CREATE FUNCTION {table}() RETURNS trigger STABLE LANGUAGE plpgsql AS $$ BEGIN {body}; RETURN NEW; END $$;
        CREATE TRIGGER {table} {when} INSERT ON {table} FOR EACH ROW EXECUTE FUNCTION {table}()""")


with shared_cluster("--memory-mib 512 --row-cache-mib 32", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    got, notices = {}, []
    db.add_notice_handler(lambda notice: notices.append(int(notice.message_primary)))
    trigger("a", "BEFORE" if CONTROL else "AFTER", "RAISE NOTICE '%', (SELECT count(*) FROM a)")
    db.execute("INSERT INTO a VALUES (1), (2)")
    got["an AFTER trigger"] = max(notices)

    trigger("b", "BEFORE", "NEW.seen := (SELECT count(*) FROM b)")
    if CONTROL:
        db.execute("INSERT INTO b VALUES (1), (2)")
    else:
        with db.cursor().copy("COPY b (id) FROM STDIN") as copy:
            copy.write("1\n2\n")
    got["COPY"] = db.execute("SELECT max(seen) FROM b").fetchone()[0]

    db.execute(f"""CREATE TABLE d (id int PRIMARY KEY, pad text);
        CREATE FUNCTION fill() RETURNS int LANGUAGE plpgsql AS $$
            BEGIN INSERT INTO d SELECT g, repeat('x', 200) FROM generate_series(1, {ROWS}) g; RETURN 1; END $$;
        CREATE FUNCTION size(int) RETURNS bigint STABLE LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) FROM d); END $$""")
    try:
        got["a load"] = db.execute("SELECT size(fill())").fetchone()[0]
    except psycopg.errors.FeatureNotSupported:
        pass
sys.exit(verdict("0 rows seen in each", got, set(got.values()) == {0}))
