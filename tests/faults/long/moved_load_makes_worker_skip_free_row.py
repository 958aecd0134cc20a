"""Loads add rows around ten that are there already, while nodes are drained in turn. Each of the ten has one client,
which asks for it FOR UPDATE SKIP LOCKED. Nobody else wants that row, so it must always come, if need be after a load's
commit. Instead it is skipped at once if its tablet has moved during such a commit.

With CONTROL=1 no node is drained."""

import asyncio
import itertools
import os
import sys
import time

from cluster import cli
from lib import ask, cluster, connect, verdict

CONTROL = os.environ.get("CONTROL") == "1"
FREE = range(5_000_000, 100_000_000, 10_000_000)


async def load(c):
    for n in range(1, 1000):
        await ask(c, 2, f"INSERT INTO t SELECT i * 1000 + {n} FROM generate_series(1, 105000) i")


async def drain(c):
    for node in itertools.cycle(c.members):
        await asyncio.to_thread(cli, "drain", node, "--dir", c.dir(1), timeout=1)
        await asyncio.to_thread(cli, "drain", node, "--cancel", "--dir", c.dir(1), timeout=5)


async def until_skipped(c, key):
    conn = await connect(c, 3)
    while True:
        began = time.monotonic()
        if not await conn.q(f"SELECT k FROM t WHERE k = {key} FOR UPDATE SKIP LOCKED"):
            return f"row {key} was skipped after {time.monotonic() - began:.2f} s"
        await asyncio.sleep(0.02)


async def main():
    with cluster("--memory-mib 400 --threads 1 --split-kib 2048 --segment-kib 256") as c:
        rows = ", ".join(f"({key})" for key in FREE)
        assert await ask(c, 1, f"CREATE TABLE t (k bigint PRIMARY KEY); INSERT INTO t VALUES {rows}") == []
        work = [load(c), *(until_skipped(c, key) for key in FREE), *([] if CONTROL else [drain(c)])]
        done, rest = await asyncio.wait(
            [*map(asyncio.create_task, work)], timeout=60, return_when=asyncio.FIRST_COMPLETED
        )
        for task in rest:
            task.cancel()
        skips = [task.result() for task in done if task.result()]
        return verdict("no free row is skipped in 60 s", skips or "none was", not skips)


sys.exit(asyncio.run(main()))
