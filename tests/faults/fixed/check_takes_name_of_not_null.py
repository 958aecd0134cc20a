"""A `CHECK` must not take the name of an earlier `NOT NULL` constraint. The control has two checks of one name."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


def outcome(conn, sql):
    try:
        conn.execute(sql)
        return "done"
    except psycopg.Error as error:
        return error.sqlstate


with (
    shared_cluster("--memory-mib 256 --row-cache-mib 8 --threads 1", 6) as c,
    psycopg.connect(c.url(1), autocommit=True) as conn,
):
    rule = "CHECK (n < 9)" if CONTROL else "NOT NULL"
    conn.execute(f"CREATE TABLE t (k int PRIMARY KEY, n int CONSTRAINT needed {rule}); INSERT INTO t VALUES (1, 1)")
    got = outcome(conn, "ALTER TABLE t ADD CONSTRAINT needed CHECK (n > 0)")
    sys.exit(verdict("42710", got, got == "42710"))
