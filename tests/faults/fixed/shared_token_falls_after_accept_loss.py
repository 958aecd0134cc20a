"""No node can save the cluster's time while it leaps. A shared lease, which leaves no fence, is granted. Then all nodes die,
and its tablet's log is lost. Tokens must still rise after `accept-loss`."""

import asyncio
import contextlib
import os
import shutil
import sys

from lib import ask, cluster, connect, verdict
from loss import accept_loss

MONTH = 30 * 86400 * 10**6 << 12


async def main(c):
    db = await connect(c, 1)
    await db.q("CREATE TABLE t (id int PRIMARY KEY)")
    await asyncio.sleep(3)  # For the catalog's spare copies.
    drafts = [f"{c.dir(node)}/control/time.new" for node in c.members]
    for draft in drafts:
        while not os.path.isdir(draft):
            with contextlib.suppress(FileExistsError):
                os.mkdir(draft)
    await db.q(f"SELECT leasegrid_clock(leasegrid_clock(0) + {MONTH})")
    before = int(await db.one("SELECT lease_acquire('t', 1, mode => 'shared')"))
    c.stop()
    for node, draft in zip(c.members, drafts, strict=True):
        shutil.rmtree(draft, ignore_errors=True)
        shutil.rmtree(f"{c.dir(node)}/journal")
        c.start(node)
    c.wait_healthy(5)
    assert "Given up" in (said := accept_loss(c, 1)), said
    [[after]] = await ask(c, 1, "SELECT lease_acquire('t', 1)")
    return verdict(f"a token above {before}", after, int(after) > before)


with cluster("--memory-mib 256 --row-cache-mib 16 --threads 1", 6) as c:
    sys.exit(asyncio.run(main(c)))
