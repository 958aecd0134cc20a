"""An aggregate in a branch that a parameter rules out is still computed, and a `CHECK` may take the name of an earlier
`NOT NULL` constraint. The control has constants, and two checks of one name."""

import os
import sys

import psycopg
from lib import cluster, verdict

CONTROL = os.environ.get("CONTROL") == "1"


def outcome(conn, sql, params=None):
    try:
        conn.execute(sql, params)
        return "done"
    except psycopg.Error as error:
        return error.sqlstate


with (
    cluster("--memory-mib 256 --row-cache-mib 8 --threads 1", 6) as c,
    psycopg.connect(c.url(1), autocommit=True) as conn,
):
    rule = "CHECK (n < 9)" if CONTROL else "NOT NULL"
    conn.execute(f"CREATE TABLE t (k int PRIMARY KEY, n int CONSTRAINT needed {rule}); INSERT INTO t VALUES (1, 1)")
    guarded = "SELECT CASE WHEN %s THEN sum(10 / %s::int) END FROM t"
    got = [
        outcome(conn, guarded % ("false", 0)) if CONTROL else outcome(conn, guarded, (False, 0)),
        outcome(conn, "ALTER TABLE t ADD CONSTRAINT needed CHECK (n > 0)"),
    ]
    sys.exit(verdict(["done", "42710"], got, got == ["done", "42710"]))
