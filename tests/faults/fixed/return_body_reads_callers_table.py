"""A function whose body is RETURN .. is bound when it is made, so a caller's temporary table must not stand in for its table."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

CONTROL = bool(os.environ.get("CONTROL"))
V1 = "others" if CONTROL else "admins"
# As PostgreSQL 18 answers.
EXPECTED = [["False"]]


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
    run(db, "CREATE TABLE admins (name text PRIMARY KEY)")
    run(
        db,
        """CREATE FUNCTION is_admin(who text) RETURNS bool STABLE LANGUAGE sql SECURITY DEFINER
        RETURN EXISTS (SELECT FROM admins WHERE name = who) """,
    )
    run(db, "CREATE ROLE clerk")
    run(db, "SET ROLE clerk")
    run(db, f"CREATE TEMP TABLE {V1} AS SELECT 'clerk'::text AS name")
    got.append(answer(db, "SELECT is_admin('clerk')"))
sys.exit(verdict(EXPECTED, got, got == EXPECTED))
