"""A migration has LOCK TABLE on `source`, has changed its row, and goes on to update rows of another table that nobody
else wants. Only then does a worker update a row of its own, read `source`, and copy from it. The migration waits for
nobody, so the copy must wait and get the new row. In the control the migration is idle for as long."""

import asyncio
import os
import sys
import time

from lib import cluster, connect, verdict

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16 --threads 1", 6) as c:
        db, got = await connect(c, 1), []
        for table in "source", "jobs", "other":
            await db.q(f"CREATE TABLE {table} (k int PRIMARY KEY, v text)")
        await db.q("CREATE TABLE target (v text); INSERT INTO jobs VALUES (1, '')")
        await db.q("INSERT INTO other SELECT g, '' FROM generate_series(1, 50000) g")
        owner = int(await db.one("SELECT owner FROM leasegrid.tablets WHERE table_name = 'other'"))
        migration, worker = await connect(c, owner % 6 + 1), await connect(c, owner)
        for _ in range(3):
            await db.q("DELETE FROM source; INSERT INTO source VALUES (1, 'old')")
            await migration.q("BEGIN; LOCK TABLE source; UPDATE source SET v = 'new'")
            await asyncio.sleep(0.3)
            await worker.q("BEGIN; UPDATE jobs SET v = 'taken' WHERE k = 1; SELECT count(*) FROM source")
            copy = asyncio.create_task(worker.one("INSERT INTO target SELECT v FROM source RETURNING v"))
            end, k = time.monotonic() + 2, 0
            while time.monotonic() < end:
                if CONTROL:
                    await asyncio.sleep(0.1)
                else:
                    await migration.q(";".join(f"UPDATE other SET v = 'x' WHERE k = {k + i}" for i in range(50)))
                    k += 50
            await migration.q("COMMIT")
            got.append(await copy)
            await worker.q("COMMIT")
        return verdict(["new"] * 3, got, got == ["new"] * 3)


sys.exit(asyncio.run(main()))
