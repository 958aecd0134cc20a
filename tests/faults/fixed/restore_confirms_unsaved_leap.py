"""No node can save the cluster's time while a restore leaps. Then all nodes die. The clock
must still be past the leap, or a table that is made next would issue lower tokens."""

import asyncio
import contextlib
import os
import shutil
import sys

from cluster import cli
from lib import ask, cluster, verdict

MONTH = 30 * 86400 * 10**6 << 12


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16 --threads 1", 6) as c:
        assert (said := cli("backup", f"{c.root}/backup", "--url", c.url(1)))[0] == 0, said
        floor = int((await ask(c, 1, "SELECT leasegrid_clock(0)"))[0][0]) + MONTH
        drafts = [f"{c.dir(node)}/control/time.new" for node in c.members]
        for draft in drafts:
            while not os.path.isdir(draft):
                with contextlib.suppress(FileExistsError):
                    os.mkdir(draft)
        assert (said := cli("restore", f"{c.root}/backup", "--url", c.url(1), "--highest-token", floor))[0] == 0, said
        c.stop()
        for node, draft in zip(c.members, drafts, strict=True):
            shutil.rmtree(draft, ignore_errors=True)
            c.start(node)
        assert not (problems := c.wait_healthy(60)), problems
        now = int((await ask(c, 1, "SELECT leasegrid_clock(0)"))[0][0])
        return verdict(f"a time above {floor}", now, now > floor)


sys.exit(asyncio.run(main()))
