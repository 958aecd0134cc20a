"""A locking read with ORDER BY and LIMIT that may wait sends a request for every row or two, even if nobody holds any.
So 90,000 rows take over 30 s on a busy machine. The control has NOWAIT."""

import asyncio
import os
import sys

from lib import connect, owner_requests, verdict
from shared import shared_cluster

ROWS = 2000
READ = "SELECT id FROM t WHERE customer < 20000 ORDER BY customer, id LIMIT 999999 FOR SHARE"


async def main(c):
    db = await connect(c, 1)
    await db.q("CREATE TABLE t (id bigint PRIMARY KEY, customer int); CREATE INDEX ON t (customer)")
    await db.q(f"INSERT INTO t SELECT n, n * 7919 % 10007 FROM generate_series(1, {ROWS}) n")
    before = owner_requests(c, 1)
    assert len(await db.q(READ + " NOWAIT" * (os.environ.get("CONTROL") == "1"))) == ROWS
    sent = owner_requests(c, 1) - before
    return verdict(f"under {ROWS // 10} requests", sent, sent < ROWS // 10)


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
