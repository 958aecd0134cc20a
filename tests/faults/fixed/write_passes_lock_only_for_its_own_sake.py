"""A migration has locked `source` and changed its row, and then waits for a row of `jobs`. A worker that has a lease
copies from `source`. If the migration waits for a stranger, the copy must wait and get the new row. If it waits for
the worker, directly or by way of another transaction, the copy must go on with the old row, and nobody may fail."""

import asyncio
import sys

from lib import connect, verdict
from shared import shared_cluster

LEASES = {
    "transaction": "UPDATE jobs SET v = 'worker' WHERE k = 1; SELECT count(*) FROM source",
    "explicit": "SELECT lease_acquire('jobs', 1, ttl => '5 minutes')",
}
# Which row the third transaction waits for, which row the migration does, and what the worker copies.
WAITS = {"a stranger": (None, 2, "new"), "the worker": (None, 1, "old"), "the worker's waiter": (1, 2, "old")}


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16 --threads 1", 6) as c:
        db, worker, migration, third = [await connect(c, node) for node in (1, 2, 3, 4)]
        await db.q("CREATE TABLE source (k int PRIMARY KEY, v text); CREATE TABLE jobs (k int PRIMARY KEY, v text)")
        await db.q("CREATE TABLE target (v text); INSERT INTO jobs VALUES (1, ''), (2, '')")
        wanted, got = {}, {}
        for kind, take in LEASES.items():
            for whom, (thirds, migrations, copied) in WAITS.items():
                await db.q("DELETE FROM source; INSERT INTO source VALUES (1, 'old')")
                await migration.q("BEGIN; LOCK TABLE source; UPDATE source SET v = 'new'")
                await worker.q(take if kind == "explicit" else "BEGIN")
                await worker.q("BEGIN" if kind == "explicit" else take)
                await third.q("BEGIN; UPDATE jobs SET v = 'third' WHERE k = 2")
                ends = f"UPDATE jobs SET v = 'third' WHERE k = {thirds}" if thirds else "SELECT pg_sleep(1.5)"
                others = asyncio.gather(
                    third.q(f"{ends}; COMMIT"),
                    migration.q(f"UPDATE jobs SET v = 'migration' WHERE k = {migrations}; COMMIT"),
                )
                got[kind, whom] = await worker.one("INSERT INTO target SELECT v FROM source RETURNING v")
                wanted[kind, whom] = copied
                await worker.q("COMMIT")
                if kind == "explicit":
                    await worker.q("SELECT lease_release()")
                await others
        return verdict(wanted, got, got == wanted)


sys.exit(asyncio.run(main()))
