"""Three lost disks take the catalog, and reads of one node's spare copy hang. `accept-loss` must say which node that is, and go
through once it has been stopped."""

import asyncio
import os
import re
import shutil
import sys
from pathlib import Path

from cluster import cli
from lib import ask, cluster, verdict
from loss import accept_loss


def logged_bytes(node_dir):
    return sum(len(file.read_bytes().replace(b"\0", b"")) for file in Path(node_dir, "journal").iterdir())


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1") as c:
        assert await ask(c, 1, "CREATE VIEW v AS SELECT 1") == []
        # Two of the group are spares, and any store that was late may have become one.
        logged = {i: logged_bytes(c.dir(i)) for i in c.members}
        lost = [i for i in c.members if logged[i] >= 0.95 * sorted(logged.values())[-3]][:3]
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
