"""A scalar subquery must keep the order of the list or sorted subquery that it stands over, for `ARRAY(..)` and for
`LIMIT`. In the control an index serves the subquery."""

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
    conn.execute("CREATE TABLE tags (id int PRIMARY KEY, code int, name text)")
    conn.execute("INSERT INTO tags SELECT i, i, 'n' || i FROM generate_series(1, 3000) i")
    conn.execute("CREATE TABLE posts (id int PRIMARY KEY, score int, names text[])")
    conn.execute("INSERT INTO posts SELECT i, i * 7 % 13 FROM generate_series(1, 12) i")
    conn.execute("CREATE VIEW best AS SELECT id FROM posts ORDER BY score DESC")
    if CONTROL:
        conn.execute("CREATE INDEX ON tags (code)")
    name = "(SELECT name FROM tags WHERE code = x)"
    conn.execute(f"UPDATE posts SET names = ARRAY(SELECT {name} FROM unnest(ARRAY[50, 3, 900, 1]) x) WHERE id = 1")
    got = [
        conn.execute("SELECT names FROM posts WHERE id = 1").fetchone()[0],
        conn.execute(f"SELECT x, {name} FROM best b(x) LIMIT 3").fetchall(),
    ]
    expected = [["n50", "n3", "n900", "n1"], [(11, "n11"), (9, "n9"), (7, "n7")]]
    sys.exit(verdict(expected, got, got == expected))
