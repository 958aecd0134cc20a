"""Control's files on every node go back to before a table was made, just after that was acknowledged. The cluster must not
go on without the table: `status` asks for `accept-loss`, which brings it back with its row.

In the control nothing is put back."""

import asyncio
import os
import shutil
import sys

from lib import ask, cluster, verdict
from loss import accept_loss, is_asked_for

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
        if await is_asked_for(c, 1):
            print(accept_loss(c, 1))
        got = c.wait_healthy(30), await ask(c, 1, "TABLE late", 10)
        return verdict("no problem in status, and the row", got, got == (None, [["1"]]))


sys.exit(asyncio.run(main()))
