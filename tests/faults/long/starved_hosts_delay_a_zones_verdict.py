"""When a zone is paused, every row can be written again within 2 s, also on hosts that withhold a tenth of their time.
Each of 24 nodes stops now and then, for up to 0.1 to 0.4 s. The control's nodes run on time. It needs an idle machine."""

import asyncio
import os
import random
import signal
import sys
import tempfile
import time

from cluster import Cluster
from lib import PORT, ask, connect, takeovers, verdict

NODES, TABLES = 24, 48
ROUNDS = int(os.environ.get("ROUNDS", 6))


class Zoned(Cluster):
    def start(self, i):
        self.flags = f"--threads 1 --memory-mib 256 --row-cache-mib 16 --zone z{i % 3}".split()
        super().start(i)


async def withhold(c, node, lost):
    longest = random.uniform(0.1, 0.4)
    while True:
        await asyncio.sleep(random.uniform(0, 9 * longest))
        c.signal(node, signal.SIGSTOP)
        await asyncio.sleep(random.uniform(0, longest))
        if node not in lost:
            c.signal(node, signal.SIGCONT)


async def lose(c, zone, lost, gateway):
    """The seconds until the gateway sees the whole zone down, and until each table has been written."""
    watcher, *writers = [await connect(c, gateway) for _ in range(TABLES + 1)]
    lost.update(zone)
    for node in zone:
        c.signal(node, signal.SIGSTOP)
    began = time.monotonic()

    async def down():
        while await watcher.one(f"SELECT count(*) FROM leasegrid.nodes WHERE state = 'down' AND id IN {zone}") != "8":
            await asyncio.sleep(0.02)
        return round(time.monotonic() - began, 2)

    async def write():
        await asyncio.gather(*(db.q(f"UPDATE t{i} SET v = v + 1 WHERE id = 1") for i, db in enumerate(writers)))
        return round(time.monotonic() - began, 2)

    took = await asyncio.wait_for(asyncio.gather(down(), write()), 60)
    lost.clear()
    for node in zone:
        c.signal(node, signal.SIGCONT)
    for db in (watcher, *writers):
        db.close()
    return took


async def main(c):
    assert c.wait_healthy(60) is None
    for i in range(TABLES):
        assert await ask(c, 1, f"CREATE TABLE t{i} (id int PRIMARY KEY, v int); INSERT INTO t{i} VALUES (1, 0)") == []
    lost, slowest = set(), []
    hosts = [asyncio.create_task(withhold(c, node, lost)) for node in c.members if os.environ.get("CONTROL") != "1"]
    for nth in range(ROUNDS):
        await asyncio.sleep(10)
        assert await asyncio.to_thread(c.wait_healthy, 60) is None
        leader = (await asyncio.to_thread(c.status, 1))["leader"]
        zone = tuple(node for node in c.members if (node - leader) % 3 == nth % 2)
        down, written = await lose(c, zone, lost, zone[-1] % NODES + 1)
        print(f"with{'' if leader in zone else 'out'} the leader: down after {down} s, written after {written} s")
        slowest.append(written)
    for host in hosts:
        host.cancel()
    print(f"{takeovers(c)} verdicts, of which {8 * ROUNDS} were due")
    return verdict("every table is written within 2 s", f"after {slowest} s", max(slowest) < 2)


with tempfile.TemporaryDirectory() as root:
    zoned = Zoned(root, PORT, [], NODES)
    try:
        sys.exit(asyncio.run(main(zoned)))
    finally:
        zoned.stop()
