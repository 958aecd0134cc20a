"""`accept-loss` starts an emptied tablet's tokens five minutes above the surviving clocks. So they must still rise if an
owner's clock leaps by an hour, as a restore can make it, and the owner then grants a lease and is at once lost with the
tablet's log. In the control the leap is a minute."""

import asyncio
import os
import re
import sys

from lib import ask, cluster, connect, verdict
from loss import accept_loss

LEAP = (60 if os.environ.get("CONTROL") == "1" else 3600) * 10**6 << 12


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
        print(accept_loss(c, via))
        [[after]] = await ask(c, via, f"SELECT lease_acquire('{table}', 1)")
        return verdict(f"a token above {before}", f"{after} ({int(after) - before:+})", int(after) > before)


sys.exit(asyncio.run(main()))
