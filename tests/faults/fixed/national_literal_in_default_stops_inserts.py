"""`DEFAULT N'new'`, as in schemas from SQL Server, works. The control has no `N`."""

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
    literal = "'new'" if CONTROL else "N'new'"
    conn.execute(f"CREATE TABLE t (id int PRIMARY KEY, status text DEFAULT {literal})")
    try:
        got = conn.execute("INSERT INTO t VALUES (1, 'old'), (2, DEFAULT) RETURNING *").fetchall()
    except psycopg.Error as error:
        got = f"{error.sqlstate} {error}"
    expected = [(1, "old"), (2, "new")]
    sys.exit(verdict(expected, got, got == expected))
