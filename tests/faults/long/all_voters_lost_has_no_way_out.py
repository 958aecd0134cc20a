"""All five voters lose their files of control. Seven other nodes have a copy of the latest map, and every row is intact. So
`accept-loss` must bring the cluster back whole. In the control four voters lose them."""

import asyncio
import os
import shutil
import sys

from cluster import cli
from lib import ask, cluster, verdict
from loss import accept_loss


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1", 12) as c:
        assert await ask(c, 1, "CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1)") == []
        voters = [node["id"] for node in c.status(1)["nodes"] if node["voter"]]
        lost = voters[:4] if os.environ.get("CONTROL") else voters
        c.kill(*lost)
        for i in lost:
            for folder in "control", "copies":
                shutil.rmtree(f"{c.dir(i)}/{folder}")
            c.start(i)
        await asyncio.sleep(5)
        print(problems := c.status(12)["problems"])
        if "accept-loss" in str(problems):
            print(accept_loss(c, 12))
        else:
            print(cli("accept-loss", "--dir", c.dir(12), timeout=20)[1])
        got = c.wait_healthy(10), await ask(c, 12, "TABLE t", 5)
        return verdict("no problem, and the row", got, got == (None, [["1"]]))


sys.exit(asyncio.run(main()))
