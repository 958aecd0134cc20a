"""After `init` without --ids all nodes share one key, so a removed machine is let back in under another id. In the
control it keeps its id."""

import asyncio
import os
import sys

from cluster import cli
from lib import cluster, verdict

CONTROL = os.environ.get("CONTROL") == "1"


async def main(c):
    assert cli("remove", 7, "--dir", c.dir(1))[0] == 0
    c.kill(7)
    again = 7 if CONTROL else 8
    c.start(again)
    await asyncio.sleep(5)
    up = [node["id"] for node in c.status(1)["nodes"] if node["state"] == "up"]
    return verdict("nodes 1 to 6 are up", up, up == [1, 2, 3, 4, 5, 6])


with cluster("--memory-mib 256 --row-cache-mib 16", 7) as c:
    sys.exit(asyncio.run(main(c)))
