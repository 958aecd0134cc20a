"""An index calls a function, whose parameter's default calls a second one. That one is replaced. Either that is refused,
as for any function whose results an index holds, or the index must still find the rows that a scan does. CONTROL=1
replaces nothing."""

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
    db = login(c, 1)
    define = "CREATE OR REPLACE FUNCTION rate() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT {}'".format
    db.execute(define(2))
    db.execute(
        "CREATE FUNCTION price(n int, r int DEFAULT rate()) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT n * r'"
    )
    db.execute("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT g, g FROM generate_series(1, 100) g")
    print("the index gave", answer(db, "CREATE INDEX ON t (price(n))"))
    if not CONTROL:
        print("the replacement gave", answer(db, define(3)))
    scanned = [(id,) for id, price in answer(db, "SELECT id, price(n) FROM t") if price == 30]
    got = answer(db, "SELECT id FROM t WHERE price(n) = 30")
    return verdict(scanned, got, got == scanned)


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(main(c))
