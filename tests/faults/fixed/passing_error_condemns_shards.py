"""A read error that passes, such as being out of file descriptors for a moment, condemns sound segment files for
good.

A store takes any failure to read a file for damage, and never looks at that file again. If that happens to three
shards of a segment, nothing repairs them either. Long after the fault has gone, and although every row can be read,
`status` stays unhealthy, and `accept-loss` offers to give up the rows."""

import asyncio
import glob
import os
import resource
import sys

from cluster import cli
from lib import ask, cluster, connect, verdict
from pg import PgError

CONTROL = bool(os.environ.get("CONTROL"))
SCAN = "SELECT count(*), sum(length(v)) FROM t"


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8") as c:
        await ask(c, 1, "CREATE TABLE t (k int PRIMARY KEY, v text)")
        await ask(c, 1, "INSERT INTO t SELECT g, md5(g::text) FROM generate_series(1, 20000) g")
        while len(glob.glob(f"{c.root}/node-*/segments/*y") + glob.glob(f"{c.root}/node-*/segments/*t")) < 12:
            await asyncio.sleep(1)
        await asyncio.sleep(2)
        x = await connect(c, 1)
        await x.q(SCAN)
        assert not c.wait_healthy(30)
        # The three nodes that hold the first three shards of the table's segment.
        largest = max(glob.glob(f"{c.root}/node-*/segments/*"), key=os.path.getsize)
        segment = os.path.basename(largest).split("-")[1]
        three = [i for i in c.members if glob.glob(f"{c.dir(i)}/segments/*-{segment}-[012]-*")]
        limits = {i: resource.prlimit(c.procs[i].pid, resource.RLIMIT_NOFILE) for i in three}
        for i, (_, hard) in limits.items():
            if not CONTROL:
                resource.prlimit(c.procs[i].pid, resource.RLIMIT_NOFILE, (3, hard))
        try:
            await x.q(SCAN)
        except PgError as e:
            print("during the fault:", str(e)[:90])
        await asyncio.sleep(0.3)
        for i, limit in limits.items():
            resource.prlimit(c.procs[i].pid, resource.RLIMIT_NOFILE, limit)
        await asyncio.sleep(3)
        for i in c.members:  # in case one has exited for want of a descriptor
            c.reap(), c.start(i)
        problems = c.wait_healthy(80)  # longer than a scrub's rest, and than an audit's
        print("the table now reads as", await ask(c, 1, SCAN))
        if problems:
            print("accept-loss says:", cli("accept-loss", "--dir", c.dir(1))[1])
        return verdict("healthy again, since no file was ever changed", problems or "healthy", not problems)


sys.exit(asyncio.run(main()))
