"""A connection holds 2,000 range leases, and fetches rows that lie outside them. A `FETCH` must not send a word about each.
In the control they are leases of single keys."""

import asyncio
import os
import re
import sys
import urllib.request

from lib import connect, verdict
from shared import shared_cluster

LEASES = 2000
CALL = "lease_acquire('t', g" if os.environ.get("CONTROL") == "1" else "lease_acquire_range('t', g, g + 1"


def sent(c, node):
    page = urllib.request.urlopen(f"http://127.0.0.1:{c.port + 2 * c.step + node}/metrics", timeout=20).read().decode()
    return sum(map(int, re.findall(r"^leasegrid_sent_bytes_total\S* (\d+)", page, re.M)))


async def least_bytes(c, node):
    db, counts = await connect(c, node), []
    await db.q(f"SELECT {CALL}, ttl => '1 hour') FROM generate_series(100, 99 + 2 * {LEASES}, 2) g")
    await db.q("BEGIN; DECLARE c CURSOR FOR SELECT id FROM t ORDER BY id")
    for id in range(1, 12):
        before = sent(c, node)
        assert await db.q("FETCH c") == [[str(id)]]
        counts.append(sent(c, node) - before)
    await db.q("COMMIT")
    await db.q("SELECT lease_release()")
    return min(counts)


async def main(c):
    await (await connect(c, 1)).q("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 20)")
    # The tablet's own node sends nothing.
    got = max([await least_bytes(c, node) for node in (1, 2, 3)])
    return verdict(f"under {LEASES} bytes", got, got < LEASES)


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
