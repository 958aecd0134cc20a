"""If clocks only count their readings after a node starts, a busy node's runs ahead. One writer sets
`a` through such a node and, once that is acknowledged, `b` through another. A query whose node stalls for a moment sees the second
write without the first. The control sends both through one node."""

import asyncio
import os
import signal
import sys
import time

from lib import cluster, connect, verdict

CONTROL = os.environ.get("CONTROL") == "1"
BOTH = "SELECT (SELECT max(n) FROM a), (SELECT max(n) FROM b)"


async def repeat(*steps):
    while True:
        for conn, sql in steps:
            await conn.q(sql)


async def stall(c, node):
    while True:
        c.signal(node, signal.SIGSTOP)
        try:
            await asyncio.sleep(0.04)
        finally:
            c.signal(node, signal.SIGCONT)
        await asyncio.sleep(0.002)


async def read(conn, seconds):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        [[a, b]] = await conn.q(BOTH)
        if int(b) > int(a):
            return f"a = {a}, b = {b}"


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16", 8) as c:
        conn = await connect(c, 1)
        for table in "ab":
            await conn.q(f"CREATE TABLE {table} (id int PRIMARY KEY, n int); INSERT INTO {table} VALUES (1, 0)")
        owners = {int(node) for [node] in await conn.q("SELECT owner FROM leasegrid.tablets")}
        busy, quiet, reading = sorted(set(c.members) - owners)[:3]
        for _ in range(20):
            await conn.q("UPDATE a SET n = 0; UPDATE b SET n = 0")
            c.kill(busy)
            c.start(busy)
            first, second, other = [await connect(c, node) for node in (busy, busy if CONTROL else quiet, busy)]
            writes = [(first, "UPDATE a SET n = n + 1 WHERE id = 1"), (second, "UPDATE b SET n = n + 1 WHERE id = 1")]
            loads = [
                asyncio.create_task(repeat(*steps)) for steps in (writes, [(other, "SELECT n FROM a WHERE id = 1")])
            ]
            reader = await connect(c, reading)
            loads.append(asyncio.create_task(stall(c, reading)))
            seen = await read(reader, 3)
            assert not any(load.done() for load in loads)
            for load in loads:
                load.cancel()
            if seen:
                break
            await asyncio.sleep(0.5)
        return verdict("b is never ahead of a", seen or "that", not seen)


sys.exit(asyncio.run(main()))
