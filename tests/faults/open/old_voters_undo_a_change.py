"""Three voters come back with old disks, and no other node had saved the map's last change. The cluster goes on
without it: the table that it made has no rows and fails every statement, while `status` is healthy. `accept-loss` names it.

Nodes save a change within moments, so every node's copy is put back here, as if all had lost power before.
In the control none is."""

import asyncio
import os
import shutil
import sys

from lib import ask, cluster, verdict

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8") as c:
        assert await ask(c, 1, "CREATE TABLE early (k int)") == []
        await asyncio.sleep(2)
        for i in c.members:
            shutil.copytree(f"{c.dir(i)}/control", f"{c.root}/old-{i}", ignore=shutil.ignore_patterns("probe", "*.new"))
        assert await ask(c, 1, "CREATE TABLE late AS SELECT 1 AS k") == []
        c.stop()
        for i in c.members:
            if not CONTROL:
                shutil.copytree(f"{c.root}/old-{i}", f"{c.dir(i)}/control", dirs_exist_ok=True)
            c.start(i)
        problems, got = c.wait_healthy(30), await ask(c, 1, "TABLE late", 10)
        return verdict("the row, or a problem in status", (got, problems), got == [["1"]] or problems)


sys.exit(asyncio.run(main()))
