"""A function's text parameters must take the collation of its arguments."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

CONTROL = bool(os.environ.get("CONTROL"))
V1 = "" if CONTROL else ' COLLATE "C"'
# As PostgreSQL 18 answers.
EXPECTED = [["1 état état", "2 état état"], "23505"] if CONTROL else [["1 État État", "2 état état"], "done"]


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
    run(db, f"CREATE TABLE tags (id int PRIMARY KEY, code text{V1})")
    run(db, "INSERT INTO tags VALUES (1, 'ÉTAT'), (2, 'état')")
    run(db, "CREATE FUNCTION folded(x text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower(x)'")
    got.append(answer(db, "SELECT id, lower(code), folded(code) FROM tags ORDER BY id"))
    got.append(answer(db, "CREATE UNIQUE INDEX ON tags (folded(code))"))
sys.exit(verdict(EXPECTED, got, got == EXPECTED))
