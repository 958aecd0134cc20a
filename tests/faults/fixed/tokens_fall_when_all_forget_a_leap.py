"""`accept-loss` starts an emptied tablet's tokens five minutes above the surviving clocks. They must still rise if the clocks
leap by an hour, as a restore can make them, an owner grants a lease, and the power then fails on all nodes and takes three disks
of the tablet's log. In the control the leap is a minute."""

import asyncio
import os
import sys

from lib import ask, cluster, connect, verdict
from loss import accept_loss, until_lost
from unanswered import tablets

LEAP = (60 if os.environ.get("CONTROL") == "1" else 3600) * 10**6 << 12


async def attempt():
    with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1", 12) as c:
        assert await ask(c, 1, "; ".join(f"CREATE TABLE t{n} (k int PRIMARY KEY)" for n in range(12))) == []
        placed = await tablets(c)
        _, catalog = placed.pop("(catalog)")
        table, (owner, stores) = max(
            placed.items(), key=lambda own: (own[1][0] not in catalog, len(own[1][1] - catalog))
        )
        lost = [owner, *sorted(stores - {owner}, key=catalog.__contains__)[:2]]
        survivors, conn = sorted(set(c.members) - set(lost)), await connect(c, owner)
        await conn.q(f"TABLE {table}")
        leap = f"SELECT leasegrid_clock(leasegrid_clock(0) + {LEAP})"
        before = int(await conn.one(f"{leap}; SELECT lease_acquire('{table}', 1)"))
        c.kill(*c.members)
        for i in survivors:
            c.start(i)
        await asyncio.sleep(12)
        print(said := accept_loss(c, survivors[0]))
        assert "Given up" in said or "Nothing is lost" in said
        [[after]] = await ask(c, survivors[0], f"SELECT lease_acquire('{table}', 1)")
        seconds = (int(after) - before >> 12) / 1e6
        status = verdict(f"a token above {before}", f"{after} ({seconds:+} s)", int(after) > before)
        # Spares may have stood in for the disks that are lost, and then the log survives.
        return status if status or "Given up" in said else None


sys.exit(until_lost(attempt))
