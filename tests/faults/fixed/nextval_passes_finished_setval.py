"""After setval has returned, nextval on any node must go on from that value. Here the catalog splits between a busy
sequence's two rows, so setval commits in two tablets, and is answered before the counter's owner hears the decision."""

import asyncio
import os
import sys
import time

from lib import cluster, connect, verdict

CONTROL = os.environ.get("CONTROL")


async def watch(conn):
    while True:
        await conn.q("SELECT pg_sequence_last_value('s') FROM generate_series(1, 200)")


async def main():
    with cluster("--memory-mib 400 --threads 1") as c:
        admin = await connect(c, 1)
        await admin.q("CREATE SEQUENCE s; SELECT nextval('s')")
        watchers = [asyncio.create_task(watch(await connect(c, n))) for n in ([] if CONTROL else c.members)]
        end = time.monotonic() + 30
        while True:
            owners = [int(row[0]) for row in await admin.q("SELECT owner FROM leasegrid.tablets")]
            if CONTROL or len(set(owners)) > 1 or time.monotonic() > end:
                break
            await asyncio.sleep(0.2)
        for watcher in watchers:
            watcher.cancel()
        print("the catalog's tablets are on nodes", owners)
        setter = await connect(c, next(n for n in reversed(c.members) if n not in owners))
        caller, late, to, end = await connect(c, owners[0]), [], 0, time.monotonic() + 15
        while len(late) < 3 and time.monotonic() < end:
            for _ in range(20):
                await caller.q("SELECT nextval('s')")
            to += 1000
            await setter.q(f"SELECT setval('s', {to})")
            value = int(await caller.one("SELECT nextval('s')"))
            late += [(to, value)] * (value <= to)
        return verdict("values above the one that was set", f"in {to // 1000} rounds, (set, given): {late}", not late)


sys.exit(asyncio.run(main()))
