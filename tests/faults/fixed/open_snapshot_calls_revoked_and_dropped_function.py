"""A role has a REPEATABLE READ block open. The administrator revokes EXECUTE on a SECURITY DEFINER function, and then
drops it. The block's next statement must not run it. CONTROL=1 only revokes."""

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
    admin.execute("CREATE TABLE open (a int); GRANT SELECT ON open TO ann")
    ann = login(c, 2, "ann")
    ann.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE open")
    admin.execute("REVOKE EXECUTE ON FUNCTION reveal FROM PUBLIC")
    if not CONTROL:
        admin.execute("DROP FUNCTION reveal")
    got = answer(ann, "SELECT reveal()")
    return verdict("an error", got, isinstance(got, str))


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(main(c))
