"""`accept-loss` never exits with 0, and `status` is never healthy, if what was lost is the storage of a table that
never committed.

A CREATE TABLE is under way on a node that is lost together with its storage's log. The command empties that
storage, but only a REINDEX puts it back in use, and no table names it. Each further run asks to be run again. Any
unrelated change to the catalog ends this, but nothing says so."""

import asyncio
import os
import re
import sys

from cluster import cli
from lib import ask, cluster, connect, verdict


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8", 12) as c:
        await ask(c, 1, "CREATE ROLE somebody")
        catalog = (await ask(c, 1, "SELECT stores FROM leasegrid.tablets"))[0][0].strip("{}").split(",")
        lost = [i for i in c.members if str(i) not in catalog][:3]
        via = next(i for i in c.members if i not in lost)
        conn = await connect(c, lost[0])
        await conn.q("BEGIN")
        for n in range(12):
            await conn.q(f"CREATE TABLE t{n} (k int PRIMARY KEY)")
        if os.environ.get("CONTROL"):
            await conn.q("COMMIT")
        c.kill(*lost)
        await asyncio.sleep(4)
        code, shown = cli("accept-loss", "--dir", c.dir(via))
        print(shown)
        for _ in range(6):
            if found := re.search(r"--confirm (\w+)", shown):
                code, shown = cli("accept-loss", "--dir", c.dir(via), "--confirm", found[1])
                await asyncio.sleep(2)
        print(shown, "\nstatus:", c.wait_healthy(10) or "healthy")
        if code:
            print(
                "after an unrelated CREATE ROLE:",
                await ask(c, via, "CREATE ROLE another"),
                c.wait_healthy(10) or "healthy",
            )
        return verdict("exit code 0 within six runs", code, code == 0)


sys.exit(asyncio.run(main()))
