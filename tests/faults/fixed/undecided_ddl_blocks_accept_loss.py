"""A TRUNCATE is being committed when the power fails, and the disks with that table's log do not come back. The catalog is intact,
but cannot be read until the commit is decided. `accept-loss` must get by without it, and other tables be in use afterwards.
With WARM=1 only the lost nodes are killed. In the control the TRUNCATE has finished."""

import asyncio
import os
import shutil
import signal
import sys

from cluster import cli
from lib import ask, cluster, connect, verdict
from loss import accept_loss

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1", 12) as c:
        for n in range(36):
            assert await ask(c, 1, f"CREATE TABLE t{n} (k int PRIMARY KEY); INSERT INTO t{n} VALUES (1)") == []
        rows = await ask(c, 1, "SELECT table_name, owner, stores FROM leasegrid.tablets")
        tablets = {name: (int(owner), list(map(int, stores.strip("{}").split(",")))) for name, owner, stores in rows}
        via, catalog = tablets.pop("(catalog)")
        doomed = min(
            tablets, key=lambda name: (tablets[name][0] in catalog, len(set(tablets[name][1][:5]) & set(catalog)))
        )
        lost = [node for node in tablets[doomed][1] if node != via][:5]
        intact = next(name for name, (owner, _) in tablets.items() if owner == via)
        conn = await connect(c, via)
        await conn.q(f"BEGIN; TRUNCATE {doomed}")
        if not CONTROL:
            # So that the failure falls inside the commit.
            c.signal(lost[0], signal.SIGSTOP)
        commit = asyncio.ensure_future(conn.q("COMMIT"))
        await asyncio.wait([commit], timeout=30 if CONTROL else 0.15)
        c.kill(*(lost if os.environ.get("WARM") else c.members))
        commit.cancel()
        for i in lost:
            shutil.rmtree(c.dir(i))
        for i in c.members:
            c.start(i)
        await asyncio.sleep(8)
        status, said = cli("accept-loss", "--dir", c.dir(via))
        print(accept_loss(c, via) if "--confirm" in said else said)
        got = await ask(c, via, f"TABLE {intact}", 10), c.wait_healthy(5)
        return verdict("the row of a table that has lost nothing, and no problem", got, got == ([["1"]], None))


sys.exit(asyncio.run(main()))
