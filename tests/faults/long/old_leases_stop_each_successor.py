"""As many_leases_stop_each_successor, but an earlier release, which did not split for them, has left 900,000 leases
in one tablet's log. The tablet must open, and then split. The control has 60,000."""

import asyncio
import os
import sys
import time

import cluster as processes
from lib import ask, cluster, takeovers, verdict

LEASES = 60000 if os.environ.get("CONTROL") else 900000
NEW, processes.BIN = processes.BIN, os.environ["LEASEGRID_OLD"]


async def until(c, sql, wanted):
    began = time.monotonic()
    while (got := await ask(c, 2, sql, 10)) != wanted and time.monotonic() - began < 60:
        await asyncio.sleep(0.2)
    print(f"{sql}: {got} after {time.monotonic() - began:.0f} s")
    return got == wanted


async def main():
    with cluster("--row-cache-mib 16 --threads 1") as c:
        assert await ask(c, 1, "CREATE TABLE t (k int PRIMARY KEY)") == []
        for first in range(1, LEASES, 30000):
            keys = f"generate_series({first}, {first + 29999}) g"
            got = await ask(c, 2, f"SELECT count(lease_acquire('t', g, ttl => '1h', attach => false)) FROM {keys}")
            assert got == [["30000"]], got
        c.kill(*c.members)
        processes.BIN, before = NEW, takeovers(c)
        for node in c.members:
            c.start(node)
        works = await until(c, "INSERT INTO t VALUES (0) ON CONFLICT DO NOTHING", [])
        splits = await until(c, "SELECT count(*) > 1 FROM leasegrid.tablets WHERE table_name = 't'", [["t"]])
        held = [await ask(c, 2, f"SELECT lease_acquire('t', {key}, wait => '2s')") for key in (1, LEASES)]
        stand = all("55P03" in answer and "did not answer" not in answer for answer in held)
        deaths = takeovers(c) - before
        return verdict(
            "the table takes writes and splits, its leases stand, and no node is taken for dead",
            f"{held}; nodes were taken for dead {deaths} times",
            works and splits and stand and deaths == 0,
        )


sys.exit(asyncio.run(main()))
