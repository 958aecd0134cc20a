"""A migration has locked `source` and waits for a row of a holder's transaction. The holder waits in `lease_acquire` for a copier's row.
The copier read `source` before the lock, and now copies from it, so it must go on, and the holder get its lease.
In the control the holder waits for that row in an UPDATE."""

import asyncio
import os
import sys
import time

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
WAIT = "UPDATE jobs SET v = 'holder' WHERE k = 2" if CONTROL else "SELECT lease_acquire('jobs', 2, wait => '8s')"


async def hold(conn):
    try:
        await conn.q(WAIT)
        return "granted"
    except PgError as error:
        return error.code
    finally:
        await conn.q("COMMIT")


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 8 --threads 1", 6) as c:
        copier, migration, holder = [await connect(c, node) for node in (2, 3, 4)]
        for table in "source", "jobs", "target":
            await copier.q(f"CREATE TABLE {table} (k int PRIMARY KEY, v text)")
        await copier.q("INSERT INTO source VALUES (1, 'old'); INSERT INTO jobs VALUES (1, ''), (2, '')")
        await holder.q("BEGIN; UPDATE jobs SET v = 'holder' WHERE k = 1")
        await migration.q("BEGIN; LOCK TABLE source")
        await copier.q("BEGIN; UPDATE jobs SET v = 'copier' WHERE k = 2; SELECT count(*) FROM source")
        began = time.monotonic()
        got, *_ = await asyncio.gather(
            hold(holder),
            migration.q("UPDATE jobs SET v = 'migration' WHERE k = 1; COMMIT"),
            copier.q("INSERT INTO target SELECT k, v FROM source; COMMIT"),
        )
        return verdict("granted", f"{got}, after {time.monotonic() - began:.1f} s", got == "granted")


sys.exit(asyncio.run(main()))
