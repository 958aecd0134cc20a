"""A node that turns slow halfway through a join makes it take about three times as long, where a prompt new start without
that node would take under twice. In the control no node turns slow. It needs a machine whose load is steady."""

import asyncio
import os
import signal
import sys
import time

from lib import cluster, connect, query_ticks, verdict

SLOW, MOST = 8, 2.2
JOIN = "SELECT count(*) FROM t a JOIN t b ON a.g = b.g WHERE md5(a.k::text || b.k::text) < '1'"


async def stutter(c, after_ticks):
    while query_ticks(c, SLOW) < after_ticks:
        await asyncio.sleep(0.02)
    while not os.environ.get("CONTROL"):
        c.signal(SLOW, signal.SIGSTOP)
        await asyncio.sleep(0.09)
        c.signal(SLOW, signal.SIGCONT)
        await asyncio.sleep(0.01)


async def measure(client):
    began = time.monotonic()
    return await client.q(JOIN), time.monotonic() - began


async def main(c):
    client = await connect(c, 1)
    await client.q("CREATE TABLE t AS SELECT k, k % 2000 AS g FROM generate_series(1, 250000) k")
    await client.q("SET leasegrid.workers = 56")
    before = query_ticks(c, SLOW)
    expected, first = await measure(client)
    _, second = await measure(client)
    ticks = query_ticks(c, SLOW)
    fault = asyncio.create_task(stutter(c, ticks + (ticks - before) // 4))
    got, slowed = await measure(client)
    fault.cancel()
    usual = (first + second) / 2
    is_quick = slowed < MOST * usual
    return verdict(
        f"{expected} within {MOST} times {usual:.1f} s", f"{got} in {slowed:.1f} s", got == expected and is_quick
    )


with cluster("--memory-mib 512 --row-cache-mib 8 --threads 1") as c:
    sys.exit(asyncio.run(main(c)))
