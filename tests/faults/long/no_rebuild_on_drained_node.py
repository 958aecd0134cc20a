"""Of eight nodes two are drained, and then two others die. The lost shards of a quiet table must be rebuilt on the drained ones.
In the control nothing is drained."""

import asyncio
import os
import shutil
import sys

from cluster import cli
from lib import ask, cluster, verdict


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1") as c:
        assert await ask(c, 1, "CREATE TABLE t AS SELECT g, md5(g::text) FROM generate_series(1, 200000) g") == []
        for i in () if os.environ.get("CONTROL") == "1" else (7, 8):
            assert cli("drain", i, "--dir", c.dir(1))[0] == 0
        c.kill(2, 3)
        for i in 2, 3:
            shutil.rmtree(c.dir(i))
        await asyncio.sleep(3)
        # A rebuild is due after 20 s at most.
        problems = c.wait_healthy(45) or []
        print("status:", problems)
        short = [problem for problem in problems if "segment" in problem]
        return verdict("every segment has six shards again", short, not short)


sys.exit(asyncio.run(main()))
