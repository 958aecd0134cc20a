"""A view keeps each role to its own rows by a cheap SECURITY DEFINER function. A tenant's query casts a column, which
works for all its rows. As in PostgreSQL 18, it must not fail on another tenant's value, and print it. CONTROL=1 has the
function's query in the view itself."""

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
    admin.execute("CREATE TABLE settings (id int PRIMARY KEY, tenant text, value text)")
    admin.execute("INSERT INTO settings VALUES (1, 'acme', '30'), (2, 'other', 'key-of-the-other-tenant')")
    admin.execute("CREATE TABLE members (tenant text, who text); INSERT INTO members VALUES ('acme', 'ann')")
    test = "EXISTS (SELECT FROM public.members m WHERE m.who = session_user AND m.tenant = {})".format
    admin.execute(
        f"CREATE FUNCTION is_mine(text) RETURNS bool STABLE SECURITY DEFINER COST 1 LANGUAGE sql AS 'SELECT {test('$1')}'"
    )
    admin.execute(
        f"CREATE VIEW mine AS SELECT * FROM settings s WHERE {test('s.tenant') if CONTROL else 'is_mine(tenant)'}"
    )
    admin.execute("CREATE USER ann PASSWORD 'secret'; GRANT SELECT ON mine TO ann")
    try:
        got = login(c, 2, "ann").execute("SELECT id FROM mine WHERE value::int > 10").fetchall()
    except psycopg.Error as error:
        got = str(error)
    return verdict([(1,)], got, got == [(1,)])


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(main(c))
