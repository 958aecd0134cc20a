"""Seven links are cut, so that two nodes have no link and no neighbour in common. A way through two others is left, so
a write through one to the other's table should be saved. In the control they keep one neighbour."""

import asyncio
import os
import subprocess
import sys

from firewall import cut, install
from lib import ask, cluster, verdict

CONTROL = os.environ.get("CONTROL") == "1"


async def main(c):
    assert await ask(c, 1, "CREATE TABLE t (k int PRIMARY KEY)") == []
    owner = int((await ask(c, 1, "SELECT owner FROM leasegrid.tablets WHERE table_name = 't'"))[0][0])
    leader = c.status(1)["leader"]
    writer = max(set(c.members) - {owner, leader})
    # The owner keeps enough stores to save, so it keeps the table.
    *near_owner, near_writer = sorted(set(c.members) - {owner, writer}, key=lambda node: node != leader)
    links = [(owner, writer), (owner, near_writer), *((writer, node) for node in near_owner[CONTROL:])]
    cut([*links, *((b, a) for a, b in links)])
    got = await ask(c, writer, "INSERT INTO t VALUES (1)", 15)
    return verdict("the write is saved", got, got == [])


if not os.environ.get("IN_OWN_NETWORK"):
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], dict(os.environ, IN_OWN_NETWORK="1"))
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
install()
with cluster("--memory-mib 256 --row-cache-mib 16 --threads 1") as c:
    sys.exit(asyncio.run(main(c)))
