"""`backup` gives up with 42P01 if a sequence, or a table with a serial column, is dropped just as it begins.

The manual says that it starts again when a table is dropped, and that other changes to definitions do not disturb it.
Here a job makes and drops a staging table with a serial key. The control's staging table has a plain key."""

import asyncio
import os
import sys

from cluster import cli
from lib import ask, cluster, connect, verdict

KEY = "int" if os.environ.get("CONTROL") else "serial"
BACKUPS = 8


async def job(c):
    conn = await connect(c, 2)
    while True:
        await conn.q(f"CREATE TABLE staging (id {KEY} PRIMARY KEY)")
        await asyncio.sleep(0.3)
        await conn.q("DROP TABLE staging")
        await asyncio.sleep(0.3)


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1", 6) as c:
        # Each makes the moment a little longer.
        assert await ask(c, 1, ";".join(f"CREATE SEQUENCE s{n}" for n in range(200))) == []
        running, failed = asyncio.create_task(job(c)), []
        for n in range(BACKUPS):
            code, said = await asyncio.to_thread(cli, "backup", f"{c.root}/b{n}", "--url", c.url(1), timeout=200)
            if code:
                failed.append(f"backup {n + 1}: {said.splitlines()[-1]}")
                break
        assert not running.done(), running.exception()
        running.cancel()
        return verdict(f"{BACKUPS} backups", failed or f"{BACKUPS} backups", not failed)


sys.exit(asyncio.run(main()))
