"""A session in Shanghai cannot define a column on AT TIME ZONE 'CST', but can write one that exists. It stores a time
14 hours from what that expression gives the session, and from PostgreSQL 18's. CONTROL=1 writes from Tokyo."""

import asyncio
import os
import sys

from lib import connect, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def main(c):
    db = await connect(c, 1)
    await db.q("CREATE TABLE t (ts timestamptz, wall timestamp GENERATED ALWAYS AS (ts AT TIME ZONE 'CST') STORED)")
    await db.q(f"SET TimeZone = 'Asia/{'Tokyo' if CONTROL else 'Shanghai'}'")
    await db.q("INSERT INTO t VALUES ('2020-01-01')")
    [[expected, got]] = await db.q("SELECT ts AT TIME ZONE 'CST', wall FROM t")
    return verdict(expected, got, got == expected)


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(asyncio.wait_for(main(c), 120)))
