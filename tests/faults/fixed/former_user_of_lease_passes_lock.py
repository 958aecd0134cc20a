"""A migration has locked `source` and changed its row, and waits for an explicit lease that a copier acquired. That lease has passed by
`lease_use` to a worker, which waits for nobody and releases it after 2 s. So the copier must wait for the lock, and copy the new row."""

import asyncio
import sys

from lib import connect, verdict
from shared import shared_cluster


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 8 --threads 1", 6) as c:
        copier, migration, worker = [await connect(c, node) for node in (2, 3, 4)]
        for table in "source", "jobs", "target":
            await copier.q(f"CREATE TABLE {table} (k int PRIMARY KEY, v text)")
        await copier.q("INSERT INTO source VALUES (1, 'old'); INSERT INTO jobs VALUES (1, '')")
        token = await copier.one("SELECT lease_acquire('jobs', 1, ttl => '60s')")
        await worker.q(f"BEGIN; SELECT lease_use('jobs', 1, {token})")
        await migration.q("BEGIN; LOCK TABLE source; UPDATE source SET v = 'new'")
        got, *_ = await asyncio.gather(
            copier.one("INSERT INTO target SELECT k, v FROM source RETURNING v"),
            worker.q(f"SELECT pg_sleep(2); SELECT lease_release('jobs', 1, {token}); COMMIT"),
            migration.q("UPDATE jobs SET v = 'migration' WHERE k = 1; COMMIT"),
        )
        return verdict("new", got, got == "new")


sys.exit(asyncio.run(main()))
