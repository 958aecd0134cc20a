"""Two keepers of the catalog's spare copies are down while a privilege is revoked, and the six others then lose their disks.
`accept-loss` goes on from a copy that lacks the REVOKE, so it must name the table, or say that any change may be missing.
Either way the privilege must not come back.

In the control no node is down during the REVOKE, which must then stand."""

import asyncio
import os
import shutil
import sys
from pathlib import Path

from lib import ask, cluster, verdict
from loss import accept_loss


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1", 14) as c:
        assert (
            await ask(c, 1, "CREATE TABLE t (k int PRIMARY KEY); CREATE ROLE reader; GRANT SELECT ON t TO reader") == []
        )
        await asyncio.sleep(3)
        keepers = [i for i in c.members if Path(c.dir(i), "copies/catalog").exists()]
        [[owner]] = await ask(c, 1, "SELECT owner FROM leasegrid.tablets WHERE table_name = '(catalog)'")
        spared = [i for i in keepers if i != int(owner)][:2]
        lost = [i for i in keepers if i not in spared]
        print(f"keepers {keepers}, of which {spared} keep their disks")
        if not os.environ.get("CONTROL"):
            c.kill(*spared)
        assert await ask(c, lost[-1], "REVOKE SELECT ON t FROM reader") == []
        c.stop()
        for i in lost:
            shutil.rmtree(c.dir(i))
        for i in c.members:
            c.start(i)
        c.wait_healthy(8)
        print(said := accept_loss(c, spared[0]))
        got = await ask(c, spared[0], "SELECT has_table_privilege('reader', 't', 'SELECT')")
        is_told = any(
            words in said for words in ('"t": the latest changes', "any of its latest changes", "may not be named")
        )
        is_right = got == [["f"]] and (is_told or os.environ.get("CONTROL"))
        return verdict("revoked, and named", f"privilege {got}, named: {is_told}", is_right)


sys.exit(asyncio.run(main()))
