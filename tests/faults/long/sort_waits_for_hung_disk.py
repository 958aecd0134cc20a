"""One disk of eight hangs, while its process runs on. A sort that spills on every node must go round it. One that spills at
that node as its gateway must fail, and leave the node's other queries running. In the control the disk works."""

import asyncio
import os
import sys

from hung_disk import prepare_to_hang
from lib import ask, cluster, verdict

ROWS = 600_000
CONTROL = os.environ.get("CONTROL") == "1"
VALUES = f"SELECT md5(g::text) v FROM generate_series(1, {ROWS}) g"
SORT = f"SELECT length(w) FROM (SELECT repeat(v, 32) w FROM t ORDER BY 1 OFFSET {ROWS - 1}) s"


async def main():
    with cluster("--memory-mib 256 --query-memory-mib 32 --row-cache-mib 8 --threads 1 --segment-kib 1024") as c:
        assert await ask(c, 1, f"CREATE TABLE t AS {VALUES}", 120) == []
        sick = max(node["id"] for node in c.status(1)["nodes"] if not node["voter"])
        hung = prepare_to_hang(c, sick)
        if not CONTROL:
            hung.touch()
        got = [
            await ask(c, sick % 8 + 1, SORT, 60),
            await ask(c, sick, SORT.replace("FROM t", f"FROM ({VALUES}) t"), 60),
            await ask(c, sick, "SELECT count(*) FROM t", 60),
        ]
        is_refused = "58030" in str(got[1])
        is_right = got[0] == [["1024"]] and (got[1] == got[0] if CONTROL else is_refused) and got[2] == [[str(ROWS)]]
        return verdict("a row, 58030 and a count", got, is_right)


sys.exit(asyncio.run(main()))
