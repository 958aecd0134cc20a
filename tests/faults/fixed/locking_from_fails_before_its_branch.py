"""A subquery in a branch that never runs must not fail the statement, even if its lock is in `FROM` or `WITH`, or it
is compared with a row. In the control nothing locks."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

LOCK = "" if os.environ.get("CONTROL") == "1" else "FOR UPDATE"
ASKED = [
    f"SELECT CASE WHEN id < 0 THEN (SELECT max(a) FROM (SELECT s::int AS a FROM t {LOCK}) z) END FROM t",
    f"SELECT CASE WHEN now() < '2000-01-01' THEN (SELECT max(a) FROM (SELECT s::int AS a FROM t {LOCK}) z) END",
    f"WITH z AS (SELECT s::int AS a FROM t {LOCK}) SELECT CASE WHEN id < 0 THEN (SELECT max(a) FROM z) END FROM t",
    f"SELECT CASE WHEN id < 0 THEN (id, id) IN (SELECT s::int, id FROM t {LOCK}) END FROM t",
]


async def main():
    with shared_cluster("--memory-mib 256 --threads 1", 6) as c:
        assert await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY, s text); INSERT INTO t VALUES (1, 'x')") == []
        got = [await ask(c, 1, sql) for sql in ASKED]
        return verdict("NULL each time, as in PostgreSQL 18", got, got == [[[None]]] * len(ASKED))


sys.exit(asyncio.run(main()))
