"""A planned move adds 0.1 s to a lease. So a node that gets SIGTERM must stay until its successors have asked it which
leases it renewed. Otherwise every lease, also an abandoned one, starts a full term.
CONTROL=1 moves the same tablet by `drain`."""

import asyncio
import os
import signal
import sys
import time

from cluster import Cluster, cli
from lib import cluster, connect, verdict

TTL = 12


async def main(c: Cluster) -> int:
    admin, find_owner = await connect(c, 1), "SELECT owner FROM leasegrid.tablets WHERE table_name = 'orders'"
    await admin.q("CREATE TABLE orders (k int PRIMARY KEY)")
    await asyncio.sleep(2)
    owner = int(await admin.one(find_owner))
    admin.close()
    other = owner % 8 + 1
    conn = await connect(c, other)
    await conn.q(f"SELECT lease_acquire('orders', k, ttl => '{TTL}s', attach => false) FROM generate_series(1, 9000) k")
    granted = time.monotonic()
    await asyncio.sleep(TTL - 4)
    if os.environ.get("CONTROL") == "1":
        code, said = cli("drain", owner, "--no-wait", "--dir", c.dir(other))
        assert code == 0, said
    else:
        c.signal(owner, signal.SIGTERM)
    await conn.q("SELECT lease_acquire('orders', 1, wait => '60s')")
    lasted = time.monotonic() - granted
    assert int(await conn.one(find_owner)) != owner, "the tablet has not moved"
    return verdict(
        f"a lease of {TTL} s that nobody renews ends within {TTL + 3} s", f"{lasted:.1f} s", lasted < TTL + 3
    )


with cluster("--memory-mib 256 --threads 1") as c:
    sys.exit(asyncio.run(main(c)))
