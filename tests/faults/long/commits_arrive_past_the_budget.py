"""Seven gateways each commit two transactions of 40 MB to one owner at the same moment. Each is within its gateway's
budget, but the owner takes them all in before it counts any. The control has only one."""

import asyncio
import os
import sys

from lib import ask, cluster, connect, memory, verdict
from pg import PgError

BUDGET, ROWS = 256, 400


async def commit(db):
    try:
        await db.q("COMMIT")
        return "saved"
    except PgError as e:
        return e.code


async def main():
    with cluster(f"--memory-mib {BUDGET} --row-cache-mib 16 --threads 1 --split-kib 100000000") as c:
        await ask(c, 1, "CREATE TABLE t (id bigint PRIMARY KEY, v text); INSERT INTO t VALUES (-1, '')")
        owner = int((await ask(c, 1, "SELECT owner FROM leasegrid.tablets WHERE table_name = 't'"))[0][0])
        sessions = [await connect(c, node) for node in 2 * c.members if node != owner]
        for n, db in enumerate(sessions):
            await db.q("BEGIN")
            for low in range(n * ROWS, (n + 1) * ROWS, 100):  # a larger statement would be a load, and skip the log
                await db.q(f"INSERT INTO t SELECT g, repeat('x', 100000) FROM generate_series({low}, {low + 99}) g")

        commits, peak = asyncio.gather(*map(commit, sessions[: 1 if os.environ.get("CONTROL") else None])), 0
        while not commits.done():
            peak = max(peak, memory(c)[owner])
            await asyncio.sleep(0.02)
        ends, rows = commits.result(), await ask(c, owner, "SELECT count(*) FROM t WHERE id >= 0")
        saved = ends.count("saved")
        return verdict(
            f"each is saved or fails with 53200, and the owner stays under {2 * BUDGET} MiB, twice its budget",
            f"{saved} saved, {ends.count('53200')} refused, of {len(ends)}; {rows} rows; {peak} MiB",
            set(ends) <= {"saved", "53200"} and saved and rows == [[str(saved * ROWS)]] and peak <= 2 * BUDGET,
        )


sys.exit(asyncio.run(main()))
