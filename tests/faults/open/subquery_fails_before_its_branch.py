"""A subquery that locks, or a correlated one that workers run as a join, fails though no row reaches its branch. So does
one within a subquery that runs for each row, once rows have been sent. In the control no value makes it fail."""

import asyncio
import os
import sys

from lib import ask, cluster, verdict

TEXT = "1" if os.environ.get("CONTROL") == "1" else "x"
SUBQUERIES = ["SELECT s::int FROM t WHERE id = 1 FOR UPDATE", "SELECT sum(u.s::int) FROM t u WHERE u.id = t.id"]


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        assert await ask(c, 1, f"CREATE TABLE t (id int PRIMARY KEY, s text); INSERT INTO t VALUES (1, '{TEXT}')") == []
        query = "SET leasegrid.workers = 4; SELECT CASE WHEN id < 0 THEN ({}) END FROM t"
        got = [await ask(c, 1, query.format(subquery)) for subquery in SUBQUERIES]
        await ask(c, 1, "CREATE TABLE big (id int PRIMARY KEY); INSERT INTO big SELECT generate_series(1, 30000)")
        within = "SELECT coalesce(g, (SELECT max(s::int) FROM t)) FROM generate_series(29990, a.id) g LIMIT 1"
        late = await ask(c, 1, f"SELECT ({within}) FROM big a")
        got.append(late if isinstance(late, str) else len(late))
        return verdict("NULL from two, and 30000 rows", got, got == [[[None]], [[None]], 30000])


sys.exit(asyncio.run(main()))
