"""Three shards of a segment rot just after a scrub, and nothing reads them. `leasegrid scrub` must find all three
well before the next one, and `status` must then not be healthy. It must not vouch for a node that is away."""

import asyncio
import sys
import time

from cluster import cli
from lib import cluster, verdict
from rot import fill, rot_three_shards


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        await fill(c, 20000)
        code, said = cli("scrub", "--dir", c.dir(1))
        assert code == 0 and "Nodes still at work: 6" in said and "Damaged files: 0." in said, said
        c.kill(6)
        code, said = cli("scrub", "--dir", c.dir(1))
        assert code == 1 and "were not checked: 6." in said, said
        c.start(6)
        assert not (problems := c.wait_healthy(60)), problems
        assert (said := cli("scrub", "--dir", c.dir(2)))[0] == 0, said
        rot_three_shards(c)
        deadline = time.monotonic() + 30
        code, said = cli("scrub", "--dir", c.dir(1), timeout=30)
        while (healthy := c.status(1)["healthy"]) and time.monotonic() < deadline:
            await asyncio.sleep(0.5)
        is_right = code == 1 and "Damaged files: 3." in said and not healthy
        return verdict("three damaged files, and not healthy within 30 s", (code, said, healthy), is_right)


sys.exit(asyncio.run(main()))
