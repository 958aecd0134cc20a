"""The catalog has split, and three lost disks take only a tablet with the fates of transaction ids. Definitions are intact, and can
still be changed. Every table that is made while `accept-loss` runs must be there afterwards. In the control there are none."""

import asyncio
import itertools
import os
import shutil
import sys

from lib import ask, cluster, connect, verdict
from loss import accept_loss

CONTROL = os.environ.get("CONTROL") == "1"


async def catalog_owners(c):
    return [int(n) for (n,) in await ask(c, 1, "SELECT owner FROM leasegrid.tablets WHERE table_name = '(catalog)'")]


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1 --split-kib 64", 6) as c:
        assert await ask(c, 1, "CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1)") == []
        conns = [await connect(c, 1) for _ in range(16)]
        async with asyncio.timeout(90):
            while len(set(owners := await catalog_owners(c))) < 2:
                for _ in range(30):
                    await asyncio.gather(*(conn.q("SELECT pg_current_xact_id()") for conn in conns))
        await asyncio.sleep(3)
        owners = await catalog_owners(c)
        table = int((await ask(c, 1, "SELECT owner FROM leasegrid.tablets WHERE table_name = 't'"))[0][0])
        via, doomed = owners[0], next(n for n in owners if n != owners[0])
        lost = [doomed, *sorted(set(c.members) - {via, doomed, table}, reverse=True)[:2]]
        c.kill(*lost)
        for i in lost:
            shutil.rmtree(c.dir(i))
            c.start(i)
        c.wait_healthy(8)
        accepting, made = asyncio.ensure_future(asyncio.to_thread(accept_loss, c, via)), []
        for n in itertools.count():
            if accepting.done() or CONTROL:
                break
            if await ask(c, via, f"CREATE TABLE n{n} (k int PRIMARY KEY); INSERT INTO n{n} VALUES (1)", 5) == []:
                made.append(f"n{n}")
            await asyncio.sleep(0.35)
        print(await accepting)
        gone = [name for name in made if await ask(c, via, f"TABLE {name}") != [["1"]]]
        return verdict(f"all {len(made)} acknowledged tables have their row", f"gone: {gone}", not gone)


sys.exit(asyncio.run(main()))
