"""In a BEFORE UPDATE trigger a generated column of NEW must be NULL, and not the old row's value."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

CONTROL = bool(os.environ.get("CONTROL"))
V1 = ", net = net" if CONTROL else ""
# As PostgreSQL 18 answers.
EXPECTED = [["60 60"]]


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
    run(
        db,
        "CREATE TABLE lines (id int PRIMARY KEY, qty int, net int, gross int GENERATED ALWAYS AS (net * 2) STORED, due int)",
    )
    run(db, "INSERT INTO lines VALUES (1, 1, 10)")
    run(
        db,
        """CREATE FUNCTION price() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN NEW.net := NEW.qty * 10; NEW.due := coalesce(NEW.gross, NEW.net * 2); RETURN NEW; END $$ """,
    )
    run(db, "CREATE TRIGGER price BEFORE INSERT OR UPDATE ON lines FOR EACH ROW EXECUTE FUNCTION price()")
    got.append(answer(db, f"UPDATE lines SET qty = 3{V1} RETURNING gross, due"))
sys.exit(verdict(EXPECTED, got, got == EXPECTED))
