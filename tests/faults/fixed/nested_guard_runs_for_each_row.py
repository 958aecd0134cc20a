"""A correlated subquery with `LIMIT`, whose condition is `.. OR x > (SELECT avg(..))`, must be answered for many outer
rows at once. The control puts the average first, where it has no guard."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

TESTS = ["u.owner = t.id", "u.n > (SELECT avg(n) FROM u)"]
WHERE = " OR ".join(reversed(TESTS) if os.environ.get("CONTROL") == "1" else TESTS)
MADE = """CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE u (id int PRIMARY KEY, owner int, n int);
    INSERT INTO t SELECT generate_series(1, 30000); INSERT INTO u SELECT g, g, g % 3 FROM generate_series(1, 24) g"""


async def main():
    with shared_cluster("--memory-mib 512 --threads 1", 6) as c:
        assert await ask(c, 1, MADE) == []
        got = await ask(c, 1, f"SELECT sum((SELECT u.id FROM u WHERE {WHERE} ORDER BY u.id LIMIT 1)) FROM t", 10)
        return verdict([["59999"]], got, got == [["59999"]])


sys.exit(asyncio.run(main()))
