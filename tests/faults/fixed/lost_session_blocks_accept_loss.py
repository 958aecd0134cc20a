"""A session has temporary tables, and its node is one of three that are lost. `accept-loss` tries to end that session,
fails since the node does not answer, and so cannot finish until the cluster drops those tables by itself.

With CONTROL=1 the session is on a node that survives.
"""

import asyncio
import os
import sys

from lib import cluster, connect, verdict
from loss import accept_loss, until_lost

CONTROL = os.environ.get("CONTROL") == "1"


async def attempt() -> int | None:
    with cluster("--memory-mib 256 --row-cache-mib 16 --segment-kib 1024", 9) as c:
        session = await connect(c, 1 if CONTROL else 9)
        for n in range(24):
            await session.q(f"CREATE TEMP TABLE t{n} (id int UNIQUE); INSERT INTO t{n} VALUES (1)")
        await asyncio.sleep(4)
        c.kill(7, 8, 9)
        del c.members[6:]
        await asyncio.sleep(6)
        if "all keys" not in (said := accept_loss(c, 1)):
            return None
        print(said[-500:])
        got = c.wait_healthy(10)
        return verdict("it finishes, and status has no problem", got, got is None and "did not answer" not in said)


sys.exit(until_lost(attempt))
