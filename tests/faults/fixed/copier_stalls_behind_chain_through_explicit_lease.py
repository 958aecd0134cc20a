"""A write passes a table lock whose holder waits for it, also by way of a third connection's explicit lease. A copier has read
`source` and updated a row. The migration that has locked `source` waits for a holder's lease, and the holder for the copier's row.
All must go on, and the holder keep its lease. In the control the holder's lease is a transaction's."""

import asyncio
import os
import sys
import time

from lib import connect, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
TAKE = "BEGIN; SELECT FROM jobs FOR UPDATE" if CONTROL else "SELECT lease_acquire('jobs', 1, ttl => '10s')"
FREE = "SELECT 1; COMMIT" if CONTROL else "SELECT lease_release()"


async def main():
    with shared_cluster("--memory-mib 256 --threads 1", 6) as c:
        migration, copier, holder = [await connect(c, node) for node in (1, 2, 3)]
        for table in "source", "target", "jobs":
            await migration.q(f"CREATE TABLE {table} (id int PRIMARY KEY, n int); INSERT INTO {table} VALUES (1, 1)")
        await holder.q(TAKE)
        await migration.q("BEGIN; LOCK source")
        await copier.q("BEGIN; SELECT FROM source; UPDATE target SET n = 2 WHERE id = 1")
        began = time.monotonic()
        *_, [[freed]] = await asyncio.gather(
            copier.q("INSERT INTO target SELECT 2, n FROM source; COMMIT"),
            migration.q("UPDATE jobs SET n = 3; COMMIT"),
            holder.q(f"UPDATE target SET n = 4 WHERE id = 1; {FREE}"),
        )
        took = time.monotonic() - began
        return verdict("1 lease left to release", f"{freed}, after {took:.1f} s", freed == "1")


sys.exit(asyncio.run(main()))
