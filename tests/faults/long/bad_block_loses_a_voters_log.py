"""The first block of `control/journal` goes bad at every voter while the cluster is stopped. The control spoils two."""

import asyncio
import os
import sys

from lib import ask, cluster, verdict


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8") as c:
        assert await ask(c, 1, "CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 100)") == []
        voters = [node["id"] for node in c.status(1)["nodes"] if node["voter"]]
        c.stop()
        for i in voters[: 2 if os.environ.get("CONTROL") else 5]:
            with open(f"{c.dir(i)}/control/journal", "r+b") as journal:
                journal.write(bytes(512))
        for i in c.members:
            c.start(i)
        got = c.wait_healthy(30) or await ask(c, 1, "SELECT count(*) FROM t")
        return verdict([["100"]], got, got == [["100"]])


sys.exit(asyncio.run(main()))
