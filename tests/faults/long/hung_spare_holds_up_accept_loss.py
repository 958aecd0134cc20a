"""Three lost disks take the catalog, and reads of one node's spare copy hang. `accept-loss` must say which node that is, and go
through once it has been stopped."""

import asyncio
import os
import re
import shutil
import sys

from cluster import cli
from lib import ask, cluster, verdict
from loss import accept_loss


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1") as c:
        assert await ask(c, 1, "CREATE VIEW v AS SELECT 1") == []
        [[stores]] = await ask(c, 1, "SELECT stores FROM leasegrid.tablets WHERE table_name = '(catalog)'")
        lost = list(map(int, stores.strip("{}").split(",")))[:3]
        via, hung = sorted(set(c.members) - set(lost))[:2]
        await asyncio.sleep(3)
        c.kill(*lost)
        for i in lost:
            shutil.rmtree(c.dir(i))
            c.start(i)
        c.wait_healthy(5)
        # Most voters may be among them.
        for code in re.findall(r"(?s)^Voters.*--confirm (\w+)", cli("accept-loss", "--dir", c.dir(via))[1]):
            cli("accept-loss", "--dir", c.dir(via), "--confirm", code)
        # Opening a pipe waits for a writer.
        os.remove(f"{c.dir(hung)}/copies/catalog")
        os.mkfifo(f"{c.dir(hung)}/copies/catalog")
        print(said := cli("accept-loss", "--dir", c.dir(via), timeout=60)[1])
        c.kill(hung)
        c.wait_healthy(3)
        print(accept_loss(c, via))
        got = f"node {hung} does not answer" in said, await ask(c, via, "TABLE v")
        return verdict("the node named, and then the view", got, got == (True, [["1"]]))


sys.exit(asyncio.run(main()))
