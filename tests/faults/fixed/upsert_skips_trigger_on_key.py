"""A trigger on UPDATE OF a key must fire for an upsert that sets that key, as libraries write it."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

CONTROL = bool(os.environ.get("CONTROL"))
V1 = "numeric" if CONTROL else "int"
# As PostgreSQL 18 answers.
EXPECTED = [["2"]]


def run(db, sql):
    try:
        return db.execute(sql)
    except psycopg.errors.FeatureNotSupported as error:
        print("refused, which is no wrong answer:", error)
        sys.exit(int(CONTROL))


def answer(db, sql):
    try:
        rows = run(db, sql)
    except psycopg.DatabaseError as error:
        return error.sqlstate
    return [" ".join(map(str, row)) for row in rows] if rows.description else "done"


got = []
with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    run(db, f"CREATE TABLE users (id {V1} PRIMARY KEY, name text, seen int DEFAULT 1)")
    run(db, "INSERT INTO users VALUES (1, 'first')")
    run(
        db,
        "CREATE FUNCTION count_it() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.seen := OLD.seen + 1; RETURN NEW; END $$",
    )
    run(db, "CREATE TRIGGER count_it BEFORE UPDATE OF id, name ON users FOR EACH ROW EXECUTE FUNCTION count_it()")
    got.append(
        answer(db, "INSERT INTO users (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET id = excluded.id RETURNING seen")
    )
sys.exit(verdict(EXPECTED, got, got == EXPECTED))
