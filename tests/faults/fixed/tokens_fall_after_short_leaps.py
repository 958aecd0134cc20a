"""`accept-loss` starts an emptied tablet's tokens five minutes above the surviving clocks. They must still rise if an owner's
clock makes several short leaps while all but two neighbours are paused, and the owner then grants a lease and is at once lost with the
tablet's log and all that have heard it. In the control it leaps once."""

import asyncio
import os
import signal
import sys

from lib import ask, cluster, connect, verdict
from loss import accept_loss
from unanswered import tablets

LEAP = f"leasegrid_clock(leasegrid_clock(0) + {110 * 10**6 << 12})"
LEAPS = 1 if os.environ.get("CONTROL") == "1" else 7


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1", 14) as c:
        conn = await connect(c, 1)
        await conn.q("; ".join(f"CREATE TABLE t{n} (k int PRIMARY KEY)" for n in range(24)))
        placed, ring = await tablets(c), sorted(c.members, key=str)
        # The catalog's owner hears every gateway's clock, so it is to follow the table's on the ring.
        at = ring.index(placed["(catalog)"][0]) - 1
        ring = ring[at:] + ring[:at]
        owner, log = ring[0], ring[:6]
        table = next(name for name, (own, _) in placed.items() if own == owner)
        conn = await connect(c, owner)
        await conn.q(f"TABLE {table}")
        for i in ring[3:]:
            c.signal(i, signal.SIGSTOP)
        for n in range(LEAPS):
            # With two neighbours, its pace follows each leap within a round.
            await asyncio.sleep(4.6 if n else 0)
            leap = asyncio.ensure_future(conn.q(f"SELECT {LEAP}"))
            await asyncio.wait([leap], timeout=2)
            for i in [] if leap.done() else c.members:
                c.signal(i, signal.SIGCONT)
            await leap
        for i in log:
            c.signal(i, signal.SIGCONT)
        before = int(await conn.one(f"SELECT lease_acquire('{table}', 1)"))
        c.kill(*log)
        for i in ring[6:]:
            c.signal(i, signal.SIGCONT)
        await asyncio.sleep(6)
        via = min(c.running())
        print(said := accept_loss(c, via))
        assert "Given up" in said, "the table's log was meant to be lost"
        [[token]] = await ask(c, via, f"SELECT lease_acquire('{table}', 1)")
        return verdict(
            f"a token above {before}", f"{token} ({(int(token) - before >> 12) / 1e6:+} s)", int(token) > before
        )


sys.exit(asyncio.run(main()))
