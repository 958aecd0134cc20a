"""Three of a tablet's stores lose their disks while its owner runs on. The owner has everything that was in the log,
but gave that up to read the log back from the stores. The control wipes two."""

import asyncio
import os
import shutil
import sys

from lib import ask, cluster, verdict

OWNERS = "SELECT owner FROM leasegrid.tablets"


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8", 6) as c:
        await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY)")
        assert not (problems := c.wait_healthy(30)), problems
        assert await ask(c, 1, "INSERT INTO t SELECT generate_series(1, 20)") == []
        owners = {int(owner) for [owner] in await ask(c, 1, OWNERS)}
        voters = {node["id"] for node in c.status(1)["nodes"] if node["voter"]}
        # One at a time would be repaired. The node that does not vote goes first, so that the map survives.
        others = sorted(set(c.members) - owners, key=lambda node: node in voters)
        wiped = others[: 2 if os.environ.get("CONTROL") else 3]
        print("owners:", owners, "voters:", voters, "wiped:", wiped)
        c.kill(*wiped)
        for i in wiped:
            shutil.rmtree(c.dir(i))
            c.start(i)
        problems = c.wait_healthy(40)
        got = await ask(c, min(owners), "SELECT count(*) FROM t", 10)
        return verdict("20 rows; healthy", f"{got}; {problems or 'healthy'}", got == [["20"]] and not problems)


sys.exit(asyncio.run(main()))
