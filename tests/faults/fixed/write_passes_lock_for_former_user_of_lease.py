"""A migration has locked `source` and changed its row, and waits for an explicit lease. That lease has passed by `lease_use` to a worker,
which waits for nobody and releases it after 2 s. Its former user, on the worker's node, waits for a copier's row. There is no cycle,
so the copier must wait for the lock and copy the new row. In the control the worker is on another node."""

import asyncio
import os
import sys

from lib import connect, verdict
from shared import shared_cluster

WORKER = 5 if os.environ.get("CONTROL") == "1" else 4


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 8 --threads 1", 6) as c:
        copier, migration, former, worker = [await connect(c, node) for node in (2, 3, 4, WORKER)]
        for table in "source", "jobs", "target":
            await copier.q(f"CREATE TABLE {table} (k int PRIMARY KEY, v text)")
        await copier.q("INSERT INTO source VALUES (1, 'old'); INSERT INTO jobs VALUES (1, ''), (2, '')")
        token = await former.one("SELECT lease_acquire('jobs', 1, ttl => '20s')")
        await worker.q(f"BEGIN; SELECT lease_use('jobs', 1, {token})")
        await migration.q("BEGIN; LOCK TABLE source; UPDATE source SET v = 'new'")
        await copier.q("BEGIN; UPDATE jobs SET v = 'copier' WHERE k = 2; SELECT count(*) FROM source")
        others = asyncio.gather(
            former.q("UPDATE jobs SET v = 'former' WHERE k = 2"),
            worker.q(f"SELECT pg_sleep(2); SELECT lease_release('jobs', 1, {token}); COMMIT"),
            migration.q("UPDATE jobs SET v = 'migration' WHERE k = 1; COMMIT"),
        )
        got = await copier.one("INSERT INTO target SELECT k, v FROM source RETURNING v")
        await copier.q("COMMIT")
        await others
        return verdict("new", got, got == "new")


sys.exit(asyncio.run(main()))
