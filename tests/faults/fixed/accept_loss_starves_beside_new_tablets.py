"""Three disks are lost with a table's log, and an application goes on making tables. `accept-loss` must list what is lost, although
there is always a tablet that it has not asked. In the control no table is made."""

import asyncio
import itertools
import os
import shutil
import sys

from cluster import cli
from lib import ask, cluster, verdict


async def application(c, via):
    for n in itertools.count():
        if not os.environ.get("CONTROL"):
            await ask(c, via, f"CREATE TABLE new{n} (k int PRIMARY KEY)")
        await asyncio.sleep(0.05)


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1", 6) as c:
        for n in range(6):
            assert await ask(c, 1, f"CREATE TABLE t{n} (k int PRIMARY KEY); INSERT INTO t{n} VALUES (1)") == []
        via = int((await ask(c, 1, "SELECT owner FROM leasegrid.tablets WHERE table_name = '(catalog)'"))[0][0])
        lost = sorted(set(c.members) - {via})[-3:]
        c.kill(*lost)
        for i in lost:
            shutil.rmtree(c.dir(i))
            c.start(i)
        c.wait_healthy(8)
        making = asyncio.create_task(application(c, via))
        await asyncio.sleep(1)
        _, said = await asyncio.to_thread(cli, "accept-loss", "--dir", c.dir(via))
        making.cancel()
        return verdict("a list of what is lost", said, "--confirm" in said)


sys.exit(asyncio.run(main()))
