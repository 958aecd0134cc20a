"""FOREACH over an array of rows must give a scalar variable the whole row, as FOR does."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

CONTROL = bool(os.environ.get("CONTROL"))
V1 = (
    "FOR line IN SELECT i FROM items i ORDER BY id"
    if CONTROL
    else "FOREACH line IN ARRAY ARRAY(SELECT i FROM items i ORDER BY id)"
)
# As PostgreSQL 18 answers.
EXPECTED = [["(1,bolt)", "(2,nut)"]]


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
    run(db, "CREATE TABLE items (id int PRIMARY KEY, name text)")
    run(db, "INSERT INTO items VALUES (1, 'bolt'), (2, 'nut')")
    run(
        db,
        f"""CREATE FUNCTION lines() RETURNS SETOF text LANGUAGE plpgsql AS $$ DECLARE line text; BEGIN
        {V1} LOOP RETURN NEXT line; END LOOP; END $$ """,
    )
    got.append(answer(db, "SELECT * FROM lines()"))
sys.exit(verdict(EXPECTED, got, got == EXPECTED))
