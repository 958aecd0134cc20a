"""In GROUPING SETS a PL/pgSQL function must get its argument's value, though a part of its body is a key of another set."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

CONTROL = bool(os.environ.get("CONTROL"))
V1 = "PERFORM 1;" if CONTROL else ""
# As PostgreSQL 18 answers.
EXPECTED = [["34 None adult 1", "71 None senior 1", "None 3 any 1", "None 7 any 1"]]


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
    run(db, "CREATE TABLE patients (id int PRIMARY KEY, age int)")
    run(db, "INSERT INTO patients VALUES (1, 34), (2, 71)")
    run(
        db,
        f"""CREATE FUNCTION band(age int) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN {V1}
        IF age IS NULL THEN RETURN 'any'; ELSIF age / 10 >= 7 THEN RETURN 'senior'; END IF; RETURN 'adult'; END $$ """,
    )
    got.append(
        answer(
            db,
            "SELECT age, age / 10, band(age), count(*) FROM patients GROUP BY GROUPING SETS ((age), (age / 10)) ORDER BY 1, 2",
        )
    )
sys.exit(verdict(EXPECTED, got, got == EXPECTED))
