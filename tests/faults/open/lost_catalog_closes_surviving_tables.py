"""Three disks are lost, among them that of the catalog's owner. A table that has lost nothing can then never be read
again, since its definition is gone and `accept-loss` refuses to go on. The control spares the catalog's owner."""

import asyncio
import os
import shutil
import sys

from cluster import cli
from lib import ask, cluster, verdict


async def owner(c, table):
    return int((await ask(c, 1, f"SELECT owner FROM leasegrid.tablets WHERE table_name = '{table}'"))[0][0])


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8", 6) as c:
        assert await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 20)") == []
        catalog, survivor = await owner(c, "(catalog)"), await owner(c, "t")
        voters = {node["id"] for node in c.status(1)["nodes"] if node["voter"]}
        others = sorted(set(c.members) - {catalog, survivor}, key=lambda node: node in voters)
        wiped = others[:3] if os.environ.get("CONTROL") else [catalog, *others[:2]]
        assert catalog != survivor and len(voters & set(wiped)) == 2
        c.kill(*wiped)
        for i in wiped:
            shutil.rmtree(c.dir(i))
            c.start(i)
        c.wait_healthy(10)
        print(cli("accept-loss", "--dir", c.dir(survivor))[1])
        got = await ask(c, survivor, "SELECT count(*) FROM t", 10)
        return verdict([["20"]], got, got == [["20"]])


sys.exit(asyncio.run(main()))
