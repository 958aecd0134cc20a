"""Waiters for one key arrive 0.1 s apart. After their owner dies they are served in another order, which
docs/leases.md rules out."""

import asyncio
import os
import sys

from lib import ask, cluster, connect, verdict


async def main():
    with cluster() as c:
        await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)")
        owner = int((await ask(c, 1, "SELECT owner FROM leasegrid.tablets WHERE table_name = 't'"))[0][0])
        others, served = [n for n in c.members if n != owner], []
        holder = await connect(c, others[0])
        await holder.q("SELECT lease_acquire('t', 1, ttl => '60s')")

        async def wait(n):
            db = await connect(c, others[n % 7])
            await asyncio.sleep(0.5 + n / 10)
            if n % 2:
                await db.q("SELECT lease_acquire('t', 1, wait => '60s')")
            served.append((int(await db.one("UPDATE t SET n = n + 1 WHERE id = 1 RETURNING n")), n))
            await db.q("SELECT lease_release()")

        waiters = asyncio.gather(*map(wait, range(20)))
        await asyncio.sleep(4)
        if not os.environ.get("CONTROL"):
            c.kill(owner)
        await asyncio.sleep(4)
        await holder.q("SELECT lease_release()")
        await waiters
        order = [n for _, n in sorted(served)]
        return verdict(list(range(20)), order, order == list(range(20)))


sys.exit(asyncio.run(main()))
