"""A PL/pgSQL function's argument must be computed before its body runs, also if the body changes a setting."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

CONTROL = bool(os.environ.get("CONTROL"))
V1 = "PERFORM 1;" if CONTROL else ""
# As PostgreSQL 18 answers.
EXPECTED = [["was north"]]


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
        f"""CREATE FUNCTION switch_tenant(previous text, next text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN {V1}
        IF set_config('app.tenant', next, false) = previous THEN RETURN 'unchanged'; END IF;
        RETURN 'was ' || previous; END $$ """,
    )
    run(db, "SET app.tenant = 'north'")
    got.append(answer(db, "SELECT switch_tenant(current_setting('app.tenant'), 'south')"))
sys.exit(verdict(EXPECTED, got, got == EXPECTED))
