"""A commit to two tables is acknowledged. Three lost disks take its gateway and one table's log, and the other table's
owner restarts before it hears the end. That table has lost nothing, so its row should outlast `accept-loss`.

With CONTROL=1 that owner hears the end first."""

import asyncio
import os
import signal
import sys

from lib import ask, cluster, connect, verdict
from loss import accept_loss, until_lost

TABLES = [f"t{n}" for n in range(24)]


async def attempt():
    with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1", 12) as c:
        assert await ask(c, 1, "; ".join(f"CREATE TABLE {name} (k int PRIMARY KEY)" for name in TABLES)) == []
        rows = await ask(c, 1, "SELECT table_name, owner, stores FROM leasegrid.tablets")
        tablets = {name: (int(owner), set(map(int, stores.strip("{}").split(",")))) for name, owner, stores in rows}
        _, catalog = tablets.pop("(catalog)")
        doomed = max(tablets, key=lambda name: (tablets[name][0] not in catalog, len(tablets[name][1] - catalog)))
        owner, stores = tablets[doomed]
        lost = [owner, *sorted(stores - {owner}, key=lambda i: (i in catalog, -i))[:2]]
        spared = next(name for name, (node, group) in tablets.items() if node not in lost and not group >= set(lost))
        survivor, conn = tablets[spared][0], await connect(c, lost[1])
        await conn.q(f"BEGIN; INSERT INTO {doomed} VALUES (7); INSERT INTO {spared} VALUES (7)")

        # The survivor prepares first, and sleeps through the rest.
        c.signal(owner, signal.SIGSTOP)
        commit = asyncio.create_task(conn.q("COMMIT"))
        await asyncio.sleep(0.2)
        if not os.environ.get("CONTROL"):
            c.signal(survivor, signal.SIGSTOP)
        c.signal(owner, signal.SIGCONT)
        if (answer := await asyncio.gather(commit, return_exceptions=True)) != [[]]:
            print("COMMIT:", answer)
            return None
        await asyncio.sleep(2 if os.environ.get("CONTROL") else 0)
        c.kill(*lost, survivor)
        c.start(survivor)
        await asyncio.sleep(8)
        print(accept_loss(c, survivor))
        got = await ask(c, survivor, f"TABLE {spared}")
        return verdict([["7"]], got, got == [["7"]])


sys.exit(until_lost(attempt))
