"""A role may not connect to a second database. From the first it asks for the definitions and comments of objects by
their numbers, which it counts up. As in PostgreSQL 18, it must get nothing of the second. CONTROL=1 reads pg_proc and
pg_views instead."""

import os
import re
import sys

import psycopg
from lib import cluster, verdict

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
    admin.execute("CREATE DATABASE payroll")
    admin.execute("CREATE USER ann PASSWORD 'secret'; REVOKE CONNECT ON DATABASE payroll FROM PUBLIC")
    other = psycopg.connect(c.url(1), dbname="payroll", autocommit=True)
    other.execute(
        "CREATE VIEW bonus AS SELECT 'hidden in a view'::text AS v; COMMENT ON VIEW bonus IS 'hidden in a comment'"
    )
    answer(other, "CREATE FUNCTION token() RETURNS text LANGUAGE sql AS $$SELECT 'hidden in a function'$$")
    ann = login(c, 2, "ann")
    calls = ["pg_get_functiondef({})", "pg_get_viewdef({})", "obj_description({}, 'pg_class')"]
    asked = [f"SELECT {call.format('g::oid')} FROM generate_series(16384, 17000) g" for call in calls]
    if CONTROL:
        asked = ["SELECT prosrc FROM pg_proc", "SELECT definition FROM pg_views"]
    got = re.findall(r"hidden in a \w+", str([answer(ann, sql) for sql in asked]))
    return verdict([], got, got == [])


with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(main(c))
