"""A drained node keeps its old files for an open snapshot's scans, and those are then damaged. Once `status` is healthy,
`scrub` must pass. The control drains nothing."""

import asyncio
import glob
import os
import sys

from cluster import cli
from lib import cluster, connect, verdict


async def main(c):
    reader = await connect(c, 1)
    await reader.q("CREATE TABLE t (id int PRIMARY KEY, body text)")
    await reader.q("INSERT INTO t SELECT g, md5(g::text) FROM generate_series(1, 110000) g")
    await reader.q("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM t")
    files = max((glob.glob(f"{c.dir(i)}/segments/*") for i in c.members[1:]), key=len)
    [node] = [i for i in c.members if files[0].startswith(f"{c.dir(i)}/")]
    if not os.environ.get("CONTROL"):
        assert (said := cli("drain", node, "--dir", c.dir(1)))[0] == 0, said
    for name in filter(os.path.exists, files):
        with open(name, "r+b") as file:
            file.seek(os.path.getsize(name) // 2)
            file.write(b"rot")
    first = cli("scrub", "--dir", c.dir(1))
    assert first[0] == 1, first
    assert not (problems := c.wait_healthy(60)), problems
    second = cli("scrub", "--dir", c.dir(1))
    return verdict("it exits with 0", second, second[0] == 0)


with cluster("--memory-mib 256 --row-cache-mib 16 --segment-kib 512", 8) as c:
    sys.exit(asyncio.run(main(c)))
