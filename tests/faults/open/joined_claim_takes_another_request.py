"""A queue's claim takes one more request to an owner if a join picks the job than if a subquery does, since the join reads
the leased row again. The control uses the subquery both times."""

import asyncio
import os
import statistics
import sys

from lib import connect, owner_requests, verdict
from shared import shared_cluster

NEXT = "SELECT id FROM jobs WHERE done = 0 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"
SUBQUERY = f"UPDATE jobs SET done = 1 WHERE id = ({NEXT}) RETURNING done"
JOIN = f"WITH next AS ({NEXT}) UPDATE jobs SET done = 1 FROM next WHERE jobs.id = next.id RETURNING done"


async def requests(c, db, claim):
    counts = []
    for _ in range(21):
        before = owner_requests(c, 1)
        assert await db.q(claim) == [["1"]]
        counts.append(owner_requests(c, 1) - before)
    return statistics.median(counts)


async def main(c):
    db = await connect(c, 1)
    await db.q("CREATE TABLE jobs (id int PRIMARY KEY, done int); CREATE INDEX ON jobs (done, id)")
    await db.q("INSERT INTO jobs SELECT g, 0 FROM generate_series(1, 200) g")
    least = await requests(c, db, SUBQUERY)
    got = await requests(c, db, SUBQUERY if os.environ.get("CONTROL") == "1" else JOIN)
    return verdict(f"{least} requests", got, got <= least)


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
