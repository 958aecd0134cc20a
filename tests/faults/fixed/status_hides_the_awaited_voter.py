"""One voter dies, and two others are restarted before it is replaced, so control waits for it as in a cold start. A node
that kept running must name that voter in `status`, and must not call itself ready while only five nodes have joined.

The control asks a node that restarted."""

import asyncio
import os
import sys
import urllib.error
import urllib.request

from cluster import cli
from lib import ask, cluster, verdict


def readyz(c, node):
    try:
        return urllib.request.urlopen(f"http://127.0.0.1:{c.port + 2 * c.step + node}/readyz", timeout=10).status
    except urllib.error.HTTPError as error:
        return error.code


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1") as c:
        assert await ask(c, 8, "CREATE TABLE t (k int PRIMARY KEY)") == []
        assert [node["id"] for node in c.status(8)["nodes"] if node["voter"]] == [1, 2, 3, 4, 5]
        c.kill(3, 4, 5)
        c.start(3)
        c.start(4)
        await asyncio.sleep(5)
        asked = 3 if os.environ.get("CONTROL") else 8
        for _ in range(6):
            if "5" in str(said := c.status(asked)["problems"]):
                break
        ready = readyz(c, asked)
        print(cli("remove", 5, "--dir", c.dir(asked)), c.wait_healthy(20))
        return verdict("voter 5 is named, and /readyz is 503", (said, ready), "5" in str(said) and ready == 503)


sys.exit(asyncio.run(main()))
