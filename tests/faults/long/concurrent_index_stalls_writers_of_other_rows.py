"""One shipment is under a long lease, as 10,000 always are in the main job, and then in an open transaction. The writers of other
rows must go on beside CREATE INDEX CONCURRENTLY, as in PostgreSQL. The control holds nothing."""

import asyncio
import os
import sys
import time

from lib import cluster, connect, verdict

CONTROL = os.environ.get("CONTROL") == "1"
HOLDS = [
    ("SELECT lease_acquire('shipments', 1, ttl => '30s')", "SELECT lease_release()"),
    ("BEGIN; UPDATE shipments SET n = 1 WHERE id = 1", "COMMIT"),
]


async def stalls_beside(c, hold, release):
    db, holder, writer = [await connect(c, node) for node in (1, 2, 3)]
    if not CONTROL:
        await holder.q(hold)
    change, start, stalls = (
        asyncio.create_task(db.q("CREATE INDEX CONCURRENTLY ON shipments (hub)")),
        time.monotonic(),
        [],
    )
    while (began := time.monotonic()) < start + 8:
        await writer.q("UPDATE shipments SET n = n + 1 WHERE id = 2")
        if (took := time.monotonic() - began) > 0.35:
            stalls.append(round(took, 2))
    await holder.q(release)
    await change
    return stalls


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        db = await connect(c, 1)
        await db.q("CREATE TABLE shipments (id int PRIMARY KEY, hub int, n int)")
        await db.q("INSERT INTO shipments SELECT g, g, 0 FROM generate_series(1, 1000) g")
        stalls = [await stalls_beside(c, *hold) for hold in HOLDS]
        return verdict("each time under 1.5 of 8 s in waits of over 0.35 s", stalls, max(map(sum, stalls)) < 1.5)


sys.exit(asyncio.run(main()))
