"""When a zone is lost, every row can be written again within 2 s. Here the nodes have many tablets and then little
processor time to spare, so writes wait among the tablets that reopen. The control has as little time, and loses no zone."""

import asyncio
import os
import random
import sys
import tempfile
import time

from cluster import Cluster
from lib import PORT, ask, connect, verdict
from pg import PgError

ROWS = 200_000
FLAGS = "--threads 1 --memory-mib 512 --row-cache-mib 16 --split-kib 1 --segment-kib 16 --load-tasks 8"


class Zoned(Cluster):
    def start(self, i):
        self.flags = f"{FLAGS} --zone z{i % 3}".split()
        super().start(i)


async def slowest_write(conn, until):
    slowest = 0
    while (began := time.monotonic()) < until:
        key = random.randint(1, ROWS)
        while time.monotonic() < until + 5:
            try:
                await conn.q(f"UPDATE t SET n = 1 WHERE id = {key}")
                break
            except PgError:
                await asyncio.sleep(0.05)
        slowest = max(slowest, time.monotonic() - began)
    return slowest


async def main(c):
    assert c.wait_healthy(60) is None
    assert await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY, n int, pad text)") == []
    fill = f"INSERT INTO t SELECT g, 0, md5(g::text) || md5((-g)::text) FROM generate_series(1, {ROWS}) g"
    assert await ask(c, 1, fill, 120) == []
    async with asyncio.timeout(60):
        while await ask(c, 1, "SELECT count(*) >= 500 FROM leasegrid.tablets") != [["t"]]:
            await asyncio.sleep(0.5)
    assert c.wait_healthy(60) is None
    zone = [node for node in c.members if node % 3 == 0]
    conns = [await connect(c, node) for node in c.members if node not in zone for _ in range(16)]
    await asyncio.sleep(10)  # for the load's moves and compactions
    core = {random.choice(sorted(os.sched_getaffinity(0)))}
    for process in c.procs.values():
        for thread in os.listdir(f"/proc/{process.pid}/task"):
            os.sched_setaffinity(int(thread), core)
    writers = asyncio.gather(*(slowest_write(conn, time.monotonic() + 8) for conn in conns))
    await asyncio.sleep(2)
    if os.environ.get("CONTROL") != "1":
        c.kill(*zone)
    took = max(await writers)
    return verdict("every write within 2 s", f"the slowest took {took:.1f} s", took < 2)


with tempfile.TemporaryDirectory() as root:
    zoned = Zoned(root, PORT, [], 12)
    try:
        sys.exit(asyncio.run(main(zoned)))
    finally:
        zoned.stop()
