"""Only a cursor's own node still runs 0.6.0 ($LEASEGRID_V6). Three others are draining, and wait for it. They restart
one at a time, and each is then stopped if its drain ends. The cursor must give all its rows. In the control none
restarts."""

import asyncio
import os
import sys

import cluster as nodes
from lib import cluster, connect, verdict

NEW, nodes.BIN = nodes.BIN, os.environ["LEASEGRID_V6"]
DRAINED = 7, 8, 9


async def drain(c, limit):
    """The nodes whose drains end in that time."""
    drains = [asyncio.to_thread(nodes.cli, "drain", n, "--dir", c.dir(2), timeout=limit) for n in DRAINED]
    return [node for node, (status, _) in zip(DRAINED, await asyncio.gather(*drains), strict=True) if status == 0]


async def main(c):
    c.stop()
    c.start(1)
    nodes.BIN = NEW
    for node in c.members:
        c.start(node)
    assert not (problems := c.wait_healthy(60)), problems
    reader = await connect(c, 1)
    await reader.q("CREATE TABLE t (id int PRIMARY KEY, body text)")
    assert (said := nodes.cli("drain", 1, "--dir", c.dir(2)))[0] == 0, said
    await reader.q("INSERT INTO t SELECT g, repeat(md5(g::text), 4) FROM generate_series(1, 600000) g")
    await asyncio.sleep(8)
    # Nodes that are draining get none of the cursor's workers, but still have its shards.
    drains = asyncio.create_task(drain(c, 25))
    while await reader.q("SELECT 1 FROM leasegrid.nodes WHERE id IN (7, 8, 9) AND state = 'up'"):
        pass
    await reader.q("BEGIN; DECLARE c CURSOR FOR TABLE t; FETCH 1 FROM c")
    print("drains that ended at first:", await drains)
    for node in () if os.environ.get("CONTROL") else DRAINED:
        c.kill(node)
        await asyncio.sleep(5)
        c.start(node)
        await asyncio.sleep(3)
    print("drains that ended later:", ended := await drain(c, 15))
    c.kill(*ended)
    [rows] = await asyncio.gather(reader.q("FETCH ALL FROM c"), return_exceptions=True)
    got = len(rows) if isinstance(rows, list) else rows
    return verdict(599999, got, got == 599999)


with cluster("--memory-mib 256 --row-cache-mib 16 --segment-kib 512", 10) as c:
    sys.exit(asyncio.run(main(c)))
