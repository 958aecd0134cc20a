"""One disk of seven hangs, while its process runs on. A query that spills on every node must go round it."""

import asyncio
import sys

from hung_disk import prepare_to_hang
from lib import ask, cluster, verdict

ROWS = 150_000
QUERY = "SELECT count(*) FROM (SELECT DISTINCT repeat(v, 48) FROM t) d"


async def main():
    with cluster("--memory-mib 256 --query-memory-mib 32 --threads 1 --segment-kib 256", 7) as c:
        assert await ask(c, 1, f"CREATE TABLE t AS SELECT md5(g::text) v FROM generate_series(1, {ROWS}) g", 120) == []
        # A voter whose disk hangs may fall silent, and then nobody asks it.
        sick = max(node["id"] for node in c.status(1)["nodes"] if not node["voter"])
        prepare_to_hang(c, sick).touch()
        got = await ask(c, sick % 7 + 1, f"SET leasegrid.workers = 7; {QUERY}", 120)
        return verdict([[str(ROWS)]], got, got == [[str(ROWS)]])


sys.exit(asyncio.run(main()))
