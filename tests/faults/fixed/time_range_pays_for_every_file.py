"""A minute of rows, chosen by a column that rises with the key, costs in proportion to the whole table. Tiny segments stand
in for a large one. The control chooses the same rows by their key. It needs an idle machine, to write its files in time."""

import asyncio
import os
import sys

from lib import ask, cluster, verdict

TEST = (
    "id >= 60 AND id < 120"
    if os.environ.get("CONTROL")
    else "at >= '2026-01-01 00:01+00' AND at < '2026-01-01 00:02+00'"
)


def spent(c):
    tasks = [f"/proc/{p.pid}/task/{task}" for p in c.procs.values() for task in os.listdir(f"/proc/{p.pid}/task")]
    return sum(int(open(f"{task}/schedstat").read().split()[0]) for task in tasks if os.path.exists(task)) / 1e6


async def cost(c, table):
    runs = []
    for _ in range(7):
        before = spent(c)
        assert int((await ask(c, 1, f"SELECT count(*) FROM {table} WHERE {TEST}"))[0][0]) == 60
        runs.append(spent(c) - before)
    return sorted(runs)[3]


async def main():
    with cluster("--segment-kib 8 --split-kib 1024 --memory-mib 512 --row-cache-mib 16 --threads 1", 6) as c:
        for table, rows in ("small", 6000), ("large", 100_000):
            made = f"""CREATE TABLE {table} (id bigint PRIMARY KEY, at timestamptz, note text); INSERT INTO {table}
                SELECT g, timestamptz '2026-01-01+00' + g * interval '1 s', repeat(md5(g::text), 8) FROM generate_series(1, {rows}) g"""
            assert await ask(c, 1, made, 60) == []
        await asyncio.sleep(5)
        small, large = await cost(c, "small"), await cost(c, "large")
        return verdict(
            f"under 3 times the {small:.0f} core-ms of a table a sixteenth as large", f"{large:.0f}", large < 3 * small
        )


sys.exit(asyncio.run(main()))
