"""A transaction has locked all rows of a table, and their tablet moves. SKIP LOCKED must still pass them, and not take
that lease for a lock on the table. In the control nothing moves."""

import asyncio
import os
import sys

from cluster import cli
from lib import ask, cluster, connect, verdict

OWNER = "SELECT owner FROM leasegrid.tablets WHERE table_name = 't'"


async def main(c):
    assert await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 100)") == []
    [[owner]] = await ask(c, 1, OWNER)
    node = int(owner) % 8 + 1
    holder = await connect(c, node)
    await holder.q("BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT count(*) FROM t")
    if os.environ.get("CONTROL") != "1":
        assert cli("drain", owner, "--no-wait", "--dir", c.dir(node))[0] == 0
        async with asyncio.timeout(40):
            while await ask(c, node, OWNER) == [[owner]]:
                await asyncio.sleep(0.1)
    got = await ask(c, node, "SELECT id FROM t FOR UPDATE SKIP LOCKED", 15)
    await holder.q("COMMIT")
    return verdict([], got, got == [])


with cluster("--memory-mib 256 --row-cache-mib 16") as c:
    sys.exit(asyncio.run(main(c)))
