"""Segments that only a snapshot needs are not repaired. So three disks that are replaced one by one, with `status`
healthy before each, fail its reads with 58000. In the control the table still has those segments."""

import asyncio
import os
import shutil
import sys

from lib import ask, cluster, connect, verdict

CONTROL = os.environ.get("CONTROL") == "1"


async def main(c):
    reader = await connect(c, 1)
    await reader.q("CREATE TABLE t (id int PRIMARY KEY, body text)")
    await reader.q("INSERT INTO t SELECT g, md5(g::text) FROM generate_series(1, 110000) g")
    await reader.q("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM t WHERE id = 1")
    await asyncio.sleep(4)
    if not CONTROL:
        assert await ask(c, 1, "DELETE FROM t WHERE id > 0") == []
    await asyncio.sleep(12)  # Until compaction has replaced them.
    owners = {int(owner) for (owner,) in await ask(c, 1, "SELECT owner FROM leasegrid.tablets WHERE table_name = 't'")}
    for i in sorted(c.members[1:], key=lambda i: i in owners)[:3]:
        c.kill(i)
        shutil.rmtree(c.dir(i))
        c.start(i)
        await asyncio.sleep(1)
        assert not (problems := c.wait_healthy(40)), problems
        await reader.q("SELECT 1")
    [got] = await asyncio.gather(reader.one("SELECT sum(length(body)) FROM t"), return_exceptions=True)
    return verdict(3520000, got, got == "3520000")


with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
