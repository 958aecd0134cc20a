"""Other holders' renewals must keep their p99 under 200 ms while batches of 100,000 explicit leases are granted and
released, and split their tablet."""

import asyncio
import sys

from lib import cluster, connect
from renewals import CONTROL, judge


async def main(c):
    taker, size = await connect(c, 1), 100 if CONTROL else 100_000
    await taker.q("CREATE TABLE orders (k int PRIMARY KEY)")

    async def batches():
        for first in range(0, 5 * size, size):
            keys = f"generate_series({first + 1}, {first + size}) AS k"
            await taker.q(f"SELECT count(lease_acquire('orders', k, ttl => '60s')) FROM {keys}")
            await taker.q("SELECT lease_release()")
            await asyncio.sleep(0.5)

    return await judge([await connect(c, node) for node in c.members], "orders", batches)


with cluster() as c:
    sys.exit(asyncio.run(main(c)))
