"""A SECURITY DEFINER function is kept from a role by its schema, on which the role has no USAGE. The role calls it from a
temporary function of one line. As in PostgreSQL 18, that must fail with 42501. CONTROL=1 gives that function a second
statement, so that it is not inlined."""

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
    admin.execute("CREATE SCHEMA internal; ALTER FUNCTION reveal SET SCHEMA internal")
    ann = login(c, 2, "ann")
    assert answer(ann, "SELECT internal.reveal()") == "42501"
    body = ("PERFORM 1; " if CONTROL else "") + "RETURN internal.reveal();"
    got = answer(ann, f"CREATE FUNCTION pg_temp.wrap() RETURNS text LANGUAGE plpgsql AS 'BEGIN {body} END'")
    if got == "ok":
        got = answer(ann, "SELECT pg_temp.wrap()")
    return verdict("42501", got, got == "42501")


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(main(c))
