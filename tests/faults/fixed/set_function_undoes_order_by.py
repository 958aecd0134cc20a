"""A set-returning function in the select list that reads no column of the row must keep to `ORDER BY`, also in a small
query. The control's array reads a column."""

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
    conn.execute("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2), (3), (4)")
    items = "ARRAY[1, 2 + 0 * id]" if CONTROL else "ARRAY[1, 2]"
    got = conn.execute(f"SELECT id, unnest({items}) FROM t ORDER BY id LIMIT 4").fetchall()
    expected = [(1, 1), (1, 2), (2, 1), (2, 2)]
    sys.exit(verdict(expected, got, got == expected))
