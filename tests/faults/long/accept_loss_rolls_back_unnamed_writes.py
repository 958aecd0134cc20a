"""A transaction writes to many tables, and the log of one of them is lost before the others know how it ended. They cannot
tell whether it was acknowledged, and roll it back. So `accept-loss` must name each of them, and all must be in use
afterwards. The lost tablet is the transaction's hub, unless HUB=0. In the control nothing is under way, and none is named."""

import asyncio
import os
import signal
import sys

from lib import ask, cluster, connect, verdict
from loss import accept_loss

CONTROL = os.environ.get("CONTROL") == "1"
TABLES = [f"t{n}" for n in range(96)]


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1", 12) as c:
        assert await ask(c, 1, "; ".join(f"CREATE TABLE {name} (k int PRIMARY KEY)" for name in TABLES)) == []
        rows = await ask(c, 1, "SELECT table_name, owner, stores FROM leasegrid.tablets")
        tablets = {name: (int(owner), set(map(int, stores.strip("{}").split(",")))) for name, owner, stores in rows}
        _, catalog = tablets.pop("(catalog)")
        doomed = max(tablets, key=lambda name: (tablets[name][0] not in catalog, len(tablets[name][1] - catalog)))
        owner, stores = tablets[doomed]
        lost = [owner, *sorted(stores - {owner}, key=catalog.__contains__)[:2]]
        spared = [name for name, (owner, stores) in tablets.items() if owner not in lost and not stores >= set(lost)]
        # The view lists tables by their storage's id, and a hub is in the lowest.
        if os.environ.get("HUB", "1") == "1":
            spared = [name for name in spared if list(tablets).index(name) > list(tablets).index(doomed)]
        assert len(spared) > 16, "too few for a hub"
        via = min(set(c.members) - set(lost))
        conn = await connect(c, via)
        await conn.q("BEGIN; " + "; ".join(f"INSERT INTO {name} VALUES (7)" for name in [doomed, *spared]))
        if CONTROL:
            await conn.q("ROLLBACK")
        # Its owner must seem to have got the commit, or that would simply fail.
        c.procs[owner].send_signal(signal.SIGSTOP)
        commit = asyncio.ensure_future(conn.q("COMMIT"))
        await asyncio.sleep(0.1)
        c.kill(*lost)
        await asyncio.sleep(5)
        print(said := accept_loss(c, via))
        print("COMMIT:", await asyncio.gather(commit, return_exceptions=True))
        named = [name for name in spared if f'"{name}"' in said]
        inserted = [await ask(c, via, f"INSERT INTO {name} VALUES (8) RETURNING k") for name in [doomed, *spared]]
        got = named, [rows for rows in inserted if rows != [["8"]]]
        expected = [] if CONTROL else spared, []
        return verdict(expected, got, got == expected)


sys.exit(asyncio.run(main()))
