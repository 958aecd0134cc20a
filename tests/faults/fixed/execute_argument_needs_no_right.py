"""A role without EXECUTE on a SECURITY DEFINER function calls it in an argument of EXECUTE. As in PostgreSQL 18, that
must fail with 42501. CONTROL=1 calls it in a SELECT."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


def login(c, node, user="leasegrid"):
    secret = {} if user == "leasegrid" else {"user": user, "password": "secret"}
    return psycopg.connect(c.url(node), autocommit=True, prepare_threshold=None, **secret)


def answer(db, sql):
    """The rows, or the error's code."""
    try:
        cursor = db.execute(sql)
        return cursor.fetchall() if cursor.description else "ok"
    except psycopg.Error as error:
        return error.sqlstate or "connection lost"


def main(c):
    admin = login(c, 1)
    admin.execute("CREATE USER ann PASSWORD 'secret'")
    admin.execute("CREATE TABLE private (v text); INSERT INTO private VALUES ('hidden')")
    admin.execute(
        "CREATE FUNCTION reveal() RETURNS text SECURITY DEFINER LANGUAGE sql AS 'SELECT v FROM public.private'"
    )
    admin.execute("REVOKE EXECUTE ON FUNCTION reveal FROM PUBLIC")
    ann = login(c, 2, "ann")
    ann.execute("PREPARE echo(text) AS SELECT $1")
    got = answer(ann, "SELECT reveal()" if CONTROL else "EXECUTE echo(reveal())")
    return verdict("42501", got, got == "42501")


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(main(c))
