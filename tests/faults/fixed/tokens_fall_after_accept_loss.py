"""An owner's clock leaps by a minute, as in a takeover from slow disks. It grants a lease to a client of its own, and is
lost with the tablet's log before a neighbour has asked for its time. After `accept-loss`, tokens were lower."""

import asyncio
import os
import re
import sys

from cluster import cli
from lib import ask, cluster, connect, verdict

LEAP = 0 if os.environ.get("CONTROL") == "1" else 60 * 10**6 << 12


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8", 12) as c:
        conn = await connect(c, 1)
        await conn.q("; ".join(f"CREATE TABLE t{n} (k int PRIMARY KEY)" for n in range(12)))
        rows = await conn.q("SELECT table_name, owner, stores FROM leasegrid.tablets")
        tablets = {name: (int(owner), set(map(int, stores.strip("{}").split(",")))) for name, owner, stores in rows}
        [catalog] = (stores for name, (_, stores) in tablets.items() if not re.fullmatch(r"t\d+", name))
        table, (owner, stores) = max(
            tablets.items(), key=lambda own: (own[1][0] not in catalog, len(own[1][1] - catalog))
        )
        lost = [owner, *sorted(stores - {owner}, key=catalog.__contains__)[:2]]
        via, conn = min(set(c.members) - set(lost)), await connect(c, owner)
        await conn.q(f"TABLE {table}; SELECT leasegrid_clock(leasegrid_clock(0) + {LEAP})")
        before = int(await conn.one(f"SELECT lease_acquire('{table}', 1)"))
        c.kill(*lost)
        await asyncio.sleep(4)
        # On a busy host the voters may still be electing. This only lists the losses.
        for _ in range(10):
            code, shown = cli("accept-loss", "--dir", c.dir(via))
            if "no leader answers" not in shown:
                break
        assert "--confirm" in shown, shown
        while found := re.search(r"--confirm (\w+)", shown):
            code, shown = cli("accept-loss", "--dir", c.dir(via), "--confirm", found[1])
        assert code == 0, shown
        [[after]] = await ask(c, via, f"SELECT lease_acquire('{table}', 1)")
        return verdict(f"a token above {before}", f"{after} ({int(after) - before:+})", int(after) > before)


sys.exit(asyncio.run(main()))
