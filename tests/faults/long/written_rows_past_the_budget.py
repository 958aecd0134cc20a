"""Commits of 40 MB reach one owner one after another. It keeps their rows until they are flushed and no snapshot
needs them, which must not take it far past its memory budget. The control waits between commits."""

import asyncio
import os
import sys

from lib import ask, cluster, connect, memory, verdict

BUDGET, ROWS = 256, 400


async def main():
    with cluster(f"--memory-mib {BUDGET} --row-cache-mib 16 --threads 1 --split-kib 100000000") as c:
        await ask(c, 1, "CREATE TABLE t (id bigint PRIMARY KEY, v text); INSERT INTO t VALUES (-1, '')")
        owner = int((await ask(c, 1, "SELECT owner FROM leasegrid.tablets WHERE table_name = 't'"))[0][0])
        sessions, peak = [await connect(c, node) for node in 2 * c.members if node != owner], 0
        for n, db in enumerate(sessions):
            await db.q("BEGIN")
            for low in range(n * ROWS, (n + 1) * ROWS, 100):  # a larger statement would be a load, and skip the log
                await db.q(f"INSERT INTO t SELECT g, repeat('x', 100000) FROM generate_series({low}, {low + 99}) g")
        for db in sessions:
            await db.q("COMMIT")
            peak = max(peak, memory(c)[owner])
            await asyncio.sleep(3 if os.environ.get("CONTROL") else 0)
        return verdict(f"the owner stays under {2 * BUDGET} MiB, twice its budget", f"{peak} MiB", peak <= 2 * BUDGET)


sys.exit(asyncio.run(main()))
