"""One `ALTER TABLE` can rescale two columns under a `CHECK` that holds before and after, convert from a column that it drops,
and constrain a new column by a later one. The control uses several statements."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"

with (
    shared_cluster("--memory-mib 256 --row-cache-mib 8 --threads 1", 6) as c,
    psycopg.connect(c.url(1), autocommit=True) as conn,
):

    def outcome(sql):
        try:
            conn.execute(sql)
            return "done"
        except psycopg.Error as error:
            return error.sqlstate

    conn.execute("CREATE TABLE t (id int PRIMARY KEY, lo int, hi int, cents int, CONSTRAINT ordered CHECK (lo <= hi))")
    conn.execute("INSERT INTO t VALUES (1, 1, 2, 5)")
    then = "; ALTER TABLE t" if CONTROL else ","
    lo, hi = "ALTER lo TYPE bigint USING lo * 100", "ALTER hi TYPE bigint USING hi * 100"
    got = [
        outcome(f"ALTER TABLE t {hi}{then} {lo}" if CONTROL else f"ALTER TABLE t {lo}, {hi}"),
        outcome(f"ALTER TABLE t ALTER hi TYPE numeric USING hi + cents{then} DROP cents"),
        outcome(
            "ALTER TABLE t ADD b int, ADD a int CHECK (a < b)"
            if CONTROL
            else "ALTER TABLE t ADD a int CHECK (a < b), ADD b int"
        ),
    ]
    sys.exit(verdict(["done"] * 3, got, got == ["done"] * 3))
