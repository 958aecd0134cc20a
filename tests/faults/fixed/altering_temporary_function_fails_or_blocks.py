"""Two roles each make a temporary function, and alter it in an open block. For one that may define nothing else, that
must succeed, as in PostgreSQL 18. The other must not hold up the administrator's CREATE TABLE. CONTROL=1 replaces the
function instead."""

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
    admin.execute(
        "CREATE USER ann PASSWORD 'secret'; CREATE USER bob PASSWORD 'secret'; GRANT CREATE ON SCHEMA public TO bob"
    )
    define = "CREATE OR REPLACE FUNCTION pg_temp.f() RETURNS int {} LANGUAGE sql AS 'SELECT 1'".format
    sessions, got = [login(c, 2, "ann"), login(c, 3, "bob")], []
    for own in sessions:
        own.execute(define("VOLATILE"))
    for own in sessions:
        own.execute("BEGIN")
        got.append(answer(own, define("STABLE") if CONTROL else "ALTER FUNCTION pg_temp.f STABLE"))
    admin.execute("SET statement_timeout = '8s'")
    got.append(answer(admin, "CREATE TABLE fresh (a int)"))
    return verdict(["ok"] * 3, got, got == ["ok"] * 3)


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(main(c))
