"""A role without EXECUTE on a SECURITY DEFINER function names it in a temporary table's default and fills the table by
COPY, and names it in ALTER TABLE. As in PostgreSQL 18, none of these may give it the function's result. CONTROL=1 has
INSERT and UPDATE in their place."""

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
    answer(ann, "CREATE TEMP TABLE copied (a int, b text DEFAULT reveal())")
    ann.execute("CREATE TEMP TABLE added AS SELECT 1 AS a; CREATE TEMP TABLE retyped AS SELECT 'x'::text AS b")
    if CONTROL:
        answer(ann, "INSERT INTO copied (a) VALUES (1)")
        answer(ann, "UPDATE retyped SET b = reveal()")
    else:
        try:
            with ann.cursor().copy("COPY copied (a) FROM STDIN") as copy:
                copy.write("1\n")
        except psycopg.Error:
            pass
        answer(ann, "ALTER TABLE added ADD b text DEFAULT reveal()")
        answer(ann, "ALTER TABLE retyped ALTER b TYPE text USING reveal()")
    got = {table: answer(ann, f"TABLE {table}") for table in ("copied", "added", "retyped")}
    return verdict("no table has 'hidden'", got, "hidden" not in str(got))


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(main(c))
