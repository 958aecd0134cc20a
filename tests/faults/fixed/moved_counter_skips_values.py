"""Clients draw from sequences, one of them busy, while the owner of the counters is drained. No value may be skipped."""

import asyncio
import sys

from cluster import cli
from lib import cluster, connect, verdict

OWNER = "SELECT owner FROM leasegrid.tablets WHERE table_name = '(catalog)'"


async def main(c):
    admin, drawn, done = await connect(c, 1), {"busy": [], "slow": []}, asyncio.Event()
    await admin.q("CREATE SEQUENCE busy; CREATE SEQUENCE slow")

    async def draw(name, pause):
        conn = await connect(c, 2)
        while not done.is_set():
            for _ in range(10):
                drawn[name].append(int(await conn.one(f"SELECT nextval('{name}')")))
            await asyncio.sleep(pause)

    clients = asyncio.gather(draw("slow", 0.3), *(draw("busy", 0) for _ in range(3)))
    for _ in range(2):
        owner = await admin.one(OWNER)
        assert (await asyncio.to_thread(cli, "drain", owner, "--no-wait", "--dir", c.dir(1)))[0] == 0
        while await admin.one(OWNER) == owner:
            await asyncio.sleep(0.1)
        assert (await asyncio.to_thread(cli, "drain", "--cancel", owner, "--dir", c.dir(1)))[0] == 0
    await asyncio.sleep(0.5)
    done.set()
    await clients
    got = {name: f"{len(values)} values up to {max(values)}" for name, values in drawn.items()}
    return verdict("no gaps", got, all(sorted(own) == [*range(1, len(own) + 1)] for own in drawn.values()))


with cluster("--memory-mib 256 --row-cache-mib 16") as c:
    sys.exit(asyncio.run(asyncio.wait_for(main(c), 80)))
