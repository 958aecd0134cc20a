"""If all nodes are killed under load and two that are not voters stay dead, some tablets never open, though six are
up.

Recovery counts the two silent stores, and also two of the restarted ones in case they have old disks. A record that
was in flight, and reached only two or three stores, might then have been saved, so the tablet waits until an
operator removes a node."""

import asyncio
import contextlib
import os
import random
import sys

from lib import ask, cluster, connect, verdict
from pg import PgError

CONTROL = bool(os.environ.get("CONTROL"))


async def update(c, n):
    x = await connect(c, 1 + n % 8)
    with contextlib.suppress(PgError):
        while True:
            await x.q(f"UPDATE t SET v = md5(random()::text) WHERE k = {random.randrange(20000)}")


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8 --split-kib 256") as c:
        await ask(c, 1, "CREATE TABLE t (k int PRIMARY KEY, v text)")
        await ask(c, 1, "INSERT INTO t SELECT g, repeat(md5(g::text), 4) FROM generate_series(0, 19999) g")
        await asyncio.sleep(3)
        for round in range(1, 9):
            writers = [asyncio.create_task(update(c, n)) for n in range(0 if CONTROL else 64)]
            await asyncio.sleep(1.5)
            dead = [n["id"] for n in c.status(1)["nodes"] if not n["voter"]][-2:]
            await asyncio.sleep(0.3)
            await asyncio.to_thread(c.kill, *c.members)
            await asyncio.gather(*writers)
            up = [i for i in c.members if i not in dead]
            for i in up:
                c.start(i)
            await asyncio.sleep(4)
            got = await ask(c, up[0], "SELECT count(*) FROM t", 40)
            if got != [["20000"]]:
                print(f"round {round}, with nodes {dead} dead:", c.status(up[0])["problems"])
                break
            for i in dead:
                c.start(i)
            await asyncio.sleep(1)
            assert not c.wait_healthy(60)
        return verdict([["20000"]], got, got == [["20000"]])


sys.exit(asyncio.run(main()))
