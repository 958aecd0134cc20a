"""Ordinary sessions take many explicit leases through all nodes. The owner holds them outside its memory budget."""

import asyncio
import os
import sys

from lib import ask, cluster, connect, verdict, watched
from pg import PgError

BUDGET = 256


async def main():
    with cluster(f"--memory-mib {BUDGET} --row-cache-mib 16") as c:
        await ask(c, 1, "CREATE TABLE t (id bigint PRIMARY KEY)")

        async def take(n):
            db = await connect(c, n % 8 + 1)
            for low in range(n * 10**6, n * 10**6 + (50000 if os.environ.get("CONTROL") else 500000), 10000):
                try:
                    await db.q(
                        f"SELECT count(lease_acquire('t', id, ttl => '10min', attach => false)) FROM generate_series({low}, {low + 9999}) id"
                    )
                except PgError as e:
                    return e.code

        ends, peak = await watched(c, asyncio.gather(*map(take, range(8))), cap=3000)
        return verdict(
            f"53200 before any node passes {2 * BUDGET} MiB, twice its budget",
            f"{peak} MiB; errors: {set(ends)}",
            peak <= 2 * BUDGET,
        )


sys.exit(asyncio.run(main()))
