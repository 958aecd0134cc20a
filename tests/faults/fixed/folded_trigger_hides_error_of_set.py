"""An UPDATE whose SET fails must fail, also if a BEFORE trigger would then assign that column."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

CONTROL = bool(os.environ.get("CONTROL"))
V1 = "PERFORM 1;" if CONTROL else ""
# As PostgreSQL 18 answers.
EXPECTED = ["22012", ["1 7 first"]]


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
    run(db, "CREATE TABLE docs (id int PRIMARY KEY, version int, body text)")
    run(db, "INSERT INTO docs VALUES (1, 7, 'first')")
    run(
        db,
        f"CREATE FUNCTION bump() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {V1} NEW.version := OLD.version + 1; RETURN NEW; END $$",
    )
    run(db, "CREATE TRIGGER bump BEFORE UPDATE ON docs FOR EACH ROW EXECUTE FUNCTION bump()")
    got.append(answer(db, "UPDATE docs SET body = 'second', version = version / (version = 6)::int WHERE id = 1"))
    got.append(answer(db, "SELECT * FROM docs"))
sys.exit(verdict(EXPECTED, got, got == EXPECTED))
