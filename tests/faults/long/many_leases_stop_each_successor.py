"""One client takes 900,000 leases in one table (a connection may have a million), and the cluster is well. Then
that tablet's owner is killed. Each successor rebuilds all the leases in single steps on its core thread, is silent
for seconds, and is taken for dead, and so is the next. The leases do not run out either, as every takeover starts
their term again. One dead node so stops the table, and knocks healthy nodes out in turn. The control takes as many
leases in 30 tables."""

import asyncio
import os
import sys
import time

from lib import ask, cluster, takeovers, verdict

LEASES, TTL, LIMIT = int(os.environ.get("LEASES", 900000)), 45, 100
TABLES = 30 if os.environ.get("CONTROL") else 1


async def main():
    with cluster("--memory-mib 1024 --row-cache-mib 16 --threads 1") as c:
        for n in range(TABLES):
            assert await ask(c, 1, f"CREATE TABLE t{n} (k int PRIMARY KEY)") == []
        for n, first in enumerate(range(1, LEASES, 30000)):
            got = await ask(
                c,
                2,
                f"SELECT count(lease_acquire('t{n % TABLES}', g, ttl => '{TTL}s', attach => false)) FROM generate_series({first}, {first + 29999}) g",
            )
            assert got == [["30000"]], got
        tablets = await ask(c, 1, "SELECT owner FROM leasegrid.tablets WHERE table_name = 't0'")
        owner = int(tablets[-1][0])
        print(
            f"{len(tablets)} tablets of t0; healthy: {not c.wait_healthy(10)}; nodes taken for dead so far: {(before := takeovers(c))}"
        )
        c.kill(owner)
        began, got = time.monotonic(), None
        while got != [] and time.monotonic() - began < LIMIT:  # a key that nobody has leased
            got = await ask(c, owner % 8 + 1, f"INSERT INTO t0 VALUES ({10 * LEASES}) ON CONFLICT DO NOTHING", 10)
        took = time.monotonic() - began
        await asyncio.sleep(5)
        others = takeovers(c) - before - 1
        return verdict(
            "the table takes writes within seconds, and no other node is taken for dead",
            f"{got or 'written'}, after {took:.0f} s; healthy nodes were taken for dead {others} times",
            got == [] and took < 10 and others <= 0,
        )


sys.exit(asyncio.run(main()))
