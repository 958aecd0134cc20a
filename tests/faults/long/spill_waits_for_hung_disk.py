"""One disk of eight hangs, while its process runs on. A query that spills on every node must go round it, as a scan does.
In the control its keys are short, so that it does not spill."""

import asyncio
import os
import re
import sys

from hung_disk import prepare_to_hang
from lib import ask, cluster, verdict

ROWS = 600_000
CONTROL = os.environ.get("CONTROL") == "1"
QUERY = f"SELECT count(*) FROM (SELECT DISTINCT repeat(v, {1 if CONTROL else 16}) FROM t) d"


async def main():
    with cluster("--memory-mib 256 --query-memory-mib 32 --row-cache-mib 8 --threads 1 --segment-kib 1024") as c:
        assert await ask(c, 1, f"CREATE TABLE t AS SELECT md5(g::text) v FROM generate_series(1, {ROWS}) g", 120) == []
        # A voter whose disk hangs may fall silent, and then nobody asks it.
        sick = max(node["id"] for node in c.status(1)["nodes"] if not node["voter"])
        hung, via = prepare_to_hang(c, sick), sick % 8 + 1
        plan = await ask(c, via, "EXPLAIN ANALYZE " + QUERY, 60)
        assert any(re.match("Spilled: [1-9]", line) for [line] in plan) != CONTROL, plan
        hung.touch()
        got = await ask(c, via, QUERY, 30)
        print("status:", c.status(via)["problems"] or "healthy")
        return verdict([[str(ROWS)]], got, got == [[str(ROWS)]])


sys.exit(asyncio.run(main()))
