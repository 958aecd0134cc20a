"""A node that stops for 20 ms in every 40 is set aside, though it has work, and is taken back once it runs freely. No other
node is set aside. The control's node runs freely throughout, and must stay up."""

import asyncio
import os
import signal
import sys
import time

from lib import ask, cluster, connect, verdict

CONTROL = os.environ.get("CONTROL") == "1"
ILL = 8


async def write(c, node, table):
    db = await connect(c, node)
    while True:
        await db.q(f"UPDATE t{table} SET n = n + 1 WHERE id = 1")


async def throttle(c):
    while not CONTROL:
        for sig in (signal.SIGSTOP, signal.SIGCONT):
            c.signal(ILL, sig)
            await asyncio.sleep(0.02)


async def aside_within(c, wanted, limit):
    end = time.monotonic() + limit
    while (aside := await ask(c, 1, "SELECT id FROM leasegrid.nodes WHERE state = 'slow'")) != wanted:
        if time.monotonic() > end:
            break
        await asyncio.sleep(0.5)
    return aside


async def main(c):
    for table in range(16):
        await ask(c, 1, f"CREATE TABLE t{table} (id int PRIMARY KEY, n int); INSERT INTO t{table} VALUES (1, 0)")
    writers = [asyncio.create_task(write(c, table % 7 + 1, table)) for table in range(16)]
    host = asyncio.create_task(throttle(c))
    ill = await aside_within(c, [[str(ILL)]], 45)
    host.cancel()
    c.signal(ILL, signal.SIGCONT)
    got, expected = (ill, await aside_within(c, [], 60)), ([] if CONTROL else [[str(ILL)]], [])
    assert not any(writer.done() for writer in writers), [writer.result() for writer in writers if writer.done()]
    return verdict(expected, got, got == expected)


with cluster("--memory-mib 256 --row-cache-mib 16") as c:
    sys.exit(asyncio.run(main(c)))
