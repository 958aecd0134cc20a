"""A load told every tablet of its table of itself, though all its rows went to the last one.
The control loads as many rows into an empty table."""

import asyncio
import os
import sys

from lib import cluster, connect, owner_requests, verdict

TABLETS = 64
TARGET = "empty" if os.environ.get("CONTROL") == "1" else "t"


async def main(c):
    db = await connect(c, 1)
    await db.q("CREATE TABLE t (id bigint PRIMARY KEY, pad text); CREATE TABLE empty (id bigint PRIMARY KEY)")
    await db.q("INSERT INTO t SELECT g, repeat(md5(g::text), 8) FROM generate_series(1, 150000) g")
    async with asyncio.timeout(120):
        while int(await db.one("SELECT count(*) FROM leasegrid.tablets WHERE table_name = 't'")) < TABLETS:
            await asyncio.sleep(0.2)
    before = owner_requests(c, 1)
    await db.q(f"INSERT INTO {TARGET} (id) SELECT generate_series(1000001, 1150000)")
    sent = owner_requests(c, 1) - before
    return verdict(f"under {TABLETS} requests", sent, sent < TABLETS)


with cluster("--segment-kib 256 --split-kib 16 --memory-mib 512 --row-cache-mib 16 --threads 1", 6) as c:
    sys.exit(asyncio.run(main(c)))
