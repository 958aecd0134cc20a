"""A foreign key's action must fire only the UPDATE OF triggers of its own columns."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

CONTROL = bool(os.environ.get("CONTROL"))
V1 = "" if CONTROL else " ON DELETE SET NULL"
# As PostgreSQL 18 answers.
EXPECTED = [["10 None 2 done"]]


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
    run(db, "CREATE TABLE people (id int PRIMARY KEY)")
    run(
        db,
        f"""CREATE TABLE tickets (id int PRIMARY KEY, reporter int REFERENCES people ON DELETE SET NULL,
        assignee int REFERENCES people{V1}, state text) """,
    )
    run(db, "INSERT INTO people VALUES (1), (2)")
    run(db, "INSERT INTO tickets VALUES (10, 1, 2, 'done')")
    run(
        db,
        "CREATE FUNCTION reopen() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.state := 'open'; RETURN NEW; END $$",
    )
    run(db, "CREATE TRIGGER reopen BEFORE UPDATE OF assignee ON tickets FOR EACH ROW EXECUTE FUNCTION reopen()")
    run(db, "DELETE FROM people WHERE id = 1")
    got.append(answer(db, "SELECT * FROM tickets"))
sys.exit(verdict(EXPECTED, got, got == EXPECTED))
