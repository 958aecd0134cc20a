"""A write passes a table lock whose holder waits for it, also by way of a lease that is not attached. A copier has read `source`
and updated a row. The migration that has locked `source` waits for a holder's lease, and the holder for the copier's row.
All must go on, and the holder keep its lease. In the control the lease is attached."""

import asyncio
import os
import sys
import time

from lib import cluster, connect, verdict

ATTACH = os.environ.get("CONTROL") == "1"


async def main():
    with cluster("--memory-mib 256 --threads 1", 6) as c:
        migration, copier, holder = [await connect(c, node) for node in (1, 2, 3)]
        for table in "source", "target", "jobs":
            await migration.q(f"CREATE TABLE {table} (id int PRIMARY KEY, n int); INSERT INTO {table} VALUES (1, 1)")
        token = await holder.one(f"SELECT lease_acquire('jobs', 1, ttl => '10s', attach => {ATTACH})")
        await migration.q("BEGIN; LOCK source")
        await copier.q("BEGIN; SELECT FROM source; UPDATE target SET n = 2 WHERE id = 1")
        began = time.monotonic()
        *_, was_live = await asyncio.gather(
            copier.q("INSERT INTO target SELECT 2, n FROM source; COMMIT"),
            migration.q("UPDATE jobs SET n = 3; COMMIT"),
            holder.one(f"UPDATE target SET n = 4 WHERE id = 1; SELECT lease_release('jobs', 1, {token})"),
        )
        took = time.monotonic() - began
        return verdict("t: the lease is left to release", f"{was_live}, after {took:.1f} s", was_live == "t")


sys.exit(asyncio.run(main()))
