"""150 subqueries joined by `OR`, over twelve rows, must be answered within a node's budget of 512 MiB. The script kills
the node at 2,000 MiB. The control joins them by `AND`, which needs no guards."""

import asyncio
import os
import sys

from lib import ask, cluster, verdict, watched

JOINT, COUNT = (" AND ", "0") if os.environ.get("CONTROL") == "1" else (" OR ", "2")
TESTS = JOINT.join(f"id IN (SELECT x.n + {20 * i} FROM t x WHERE x.id < 5)" for i in range(150))


async def main():
    with cluster("--memory-mib 512 --threads 1", 6) as c:
        made = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT g, g % 3 FROM generate_series(1, 12) g"
        assert await ask(c, 1, made) == []
        got, peak = await watched(c, ask(c, 1, f"SELECT count(*) FROM t WHERE {TESTS}"), 2000)
        return verdict(f"{COUNT}, within 512 MiB", f"{got}, {peak} MiB", got == [[COUNT]] and peak < 512)


sys.exit(asyncio.run(main()))
