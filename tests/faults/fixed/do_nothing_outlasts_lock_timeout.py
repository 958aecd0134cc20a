"""A row's holder is connected to a node that the writer's node cannot reach. An insert with DO NOTHING must still end at
its lock_timeout of 0.1 s, but first waits 2 s for that node. In the control no link is cut."""

import asyncio
import os
import sys
import time

import firewall
from lib import ask, cluster, connect, verdict


async def main(c):
    assert await ask(c, 1, "CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1)") == []
    owners = {int(owner) for (owner,) in await ask(c, 1, "SELECT owner FROM leasegrid.tablets")}
    silent = max(set(c.members) - owners)
    holder, writer = await connect(c, silent), await connect(c, 1)
    await holder.q("BEGIN; DELETE FROM jobs WHERE id = 1")
    await writer.q("SET lock_timeout = '100ms'; BEGIN; SELECT FROM jobs WHERE id = 1")
    if not os.environ.get("CONTROL"):
        firewall.cut([(1, silent), (silent, 1)])
    began = time.monotonic()
    insert = writer.q("INSERT INTO jobs VALUES (1) ON CONFLICT DO NOTHING")
    [error] = await asyncio.gather(insert, return_exceptions=True)
    took = time.monotonic() - began
    return verdict("55P03 within 1.5 s", f"{error}, after {took:.1f} s", "55P03" in str(error) and took < 1.5)


firewall.install()
with cluster("--memory-mib 256 --row-cache-mib 16") as c:
    sys.exit(asyncio.run(main(c)))
