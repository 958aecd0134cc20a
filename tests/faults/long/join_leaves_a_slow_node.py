"""A join takes under 1.5 times as long while one node of eight runs a tenth of the time. That node must do under a
third of its usual part. It needs an idle machine."""

import asyncio
import signal
import sys
import time

from lib import cluster, connect, query_ticks, verdict

SLOW = 8
JOIN = "SELECT count(*) FROM t a JOIN t b ON a.g = b.g WHERE md5(a.k::text || b.k::text) < '1'"


async def stutter(c):
    while True:
        c.signal(SLOW, signal.SIGSTOP)
        await asyncio.sleep(0.09)
        c.signal(SLOW, signal.SIGCONT)
        await asyncio.sleep(0.01)


async def measure(c, client):
    """The answer, the seconds, and each node's processor time."""
    before, began = {node: query_ticks(c, node) for node in c.members}, time.monotonic()
    answer = await client.q(JOIN)
    return answer, time.monotonic() - began, {node: query_ticks(c, node) - before[node] for node in c.members}


async def main(c):
    client = await connect(c, 1)
    await client.q("CREATE TABLE t AS SELECT k, k % 2000 AS g FROM generate_series(1, 250000) k")
    await client.q("SET leasegrid.workers = 56")  # They divide evenly among seven nodes too.
    expected, usual, even = await measure(c, client)
    fault = asyncio.create_task(stutter(c))
    got, slowed, uneven = await measure(c, client)
    fault.cancel()
    print(f"{usual:.1f} s and ticks {even}\n{slowed:.1f} s and ticks {uneven}")
    is_left = uneven[SLOW] < even[SLOW] / 3
    return verdict(expected, got, got == expected and is_left and slowed < 1.5 * usual)


with cluster("--memory-mib 512 --row-cache-mib 8 --threads 1") as c:
    sys.exit(asyncio.run(main(c)))
