"""A subquery that locks, or a correlated one on workers, must not fail if no row reaches its branch. In the control no
value could make it fail."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

TEXT = "1" if os.environ.get("CONTROL") == "1" else "x"
SUBQUERIES = ["SELECT s::int FROM t WHERE id = 1 FOR UPDATE", "SELECT sum(u.s::int) FROM t u WHERE u.id = t.id"]


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        assert await ask(c, 1, f"CREATE TABLE t (id int PRIMARY KEY, s text); INSERT INTO t VALUES (1, '{TEXT}')") == []
        query = "SET leasegrid.workers = 4; SELECT CASE WHEN id < 0 THEN ({}) END FROM t"
        got = [await ask(c, 1, query.format(subquery)) for subquery in SUBQUERIES]
        return verdict("NULL from each", got, got == [[[None]]] * 2)


sys.exit(asyncio.run(main()))
