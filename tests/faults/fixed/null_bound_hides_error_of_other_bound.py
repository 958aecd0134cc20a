"""A join on BETWEEN misses the error of its lower bound's subquery, if the upper bound alone rejects every pair, as
when it is NULL. In the control some pairs pass the upper bound."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

UPPER = "t.n" if os.environ.get("CONTROL") == "1" else "CASE t.n WHEN 0 THEN 0 END"
MADE = """CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT g, g % 4 FROM generate_series(1, 90) g;
CREATE TABLE u (id int PRIMARY KEY); INSERT INTO u SELECT generate_series(1, 60)"""
QUERY = f"SELECT count(*) FROM u, t WHERE u.id BETWEEN CASE WHEN t.n > 1 THEN (SELECT id FROM u) END AND {UPPER}"


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        assert await ask(c, 1, MADE) == []
        got = await ask(c, 1, QUERY)
        return verdict("21000, as in PostgreSQL 18", got, "21000" in got)


sys.exit(asyncio.run(main()))
