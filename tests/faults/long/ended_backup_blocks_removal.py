"""The snapshot of a backup that has ended must end too, however often its tablets change owner, or else a dead node that
its segments name can never be removed.
Here another node is drained and put back every few seconds; balancing under load does the same.

The control takes no backup."""

import asyncio
import glob
import os
import sys
import time

from cluster import cli
from lib import ask, cluster, verdict


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1", 8) as c:
        rows = "SELECT g AS k, repeat(md5(g::text), 8) AS v FROM generate_series(1, 20000) g"
        assert await ask(c, 1, f"CREATE TABLE t AS {rows}") == []
        if not os.environ.get("CONTROL"):
            assert cli("backup", f"{c.root}/backup", "--url", c.url(1))[0] == 0
        assert await ask(c, 1, "UPDATE t SET v = v || 'x' WHERE k <= 5000") == []
        dead = max(i for i in c.members if glob.glob(f"{c.dir(i)}/segments/*"))
        c.kill(dead)
        c.members.remove(dead)
        await asyncio.sleep(2)
        assert (said := cli("remove", dead, "--no-wait", "--dir", c.dir(1)))[0] == 0, said

        def state():
            status = c.status(1)
            return [node["state"] for node in status["nodes"] if node["id"] == dead], status["problems"]

        began = time.monotonic()
        while state()[0] not in ([], ["removed"]) and time.monotonic() < began + float(os.environ.get("WAIT", 100)):
            for (owner,) in await ask(c, 1, "SELECT DISTINCT owner FROM leasegrid.tablets WHERE table_name = 't'"):
                cli("drain", owner, "--no-wait", "--dir", c.dir(1))
                await asyncio.sleep(1)
                cli("drain", "--cancel", owner, "--dir", c.dir(1))
            await asyncio.sleep(8)
        got = state()
        took = f"after {time.monotonic() - began:.0f} s"
        return verdict("removed, once the snapshot's last term is over", (*got, took), got[0] in ([], ["removed"]))


sys.exit(asyncio.run(main()))
