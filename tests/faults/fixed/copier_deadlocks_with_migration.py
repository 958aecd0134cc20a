"""A migration changes `source` and then updates `target`. A worker reads `source`, updates a row of `target`, and then
writes from `source`. In PostgreSQL nobody fails: whichever of the two came first to `source` finishes first. Here the
worker's read passes the migration, so its later write must not deadlock with it.

In the control the worker reads `source` before the migration begins."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
READ = ("worker", "SELECT count(*) FROM source")
ALTER = ("migration", "ALTER TABLE source ADD w int")
STARTS = {
    "read after ALTER": [ALTER, READ],
    "read after TRUNCATE": [("migration", "TRUNCATE source; INSERT INTO source VALUES (1, 5)"), READ],
    "read between CREATE INDEX and ALTER": [("migration", "CREATE INDEX ON source (v)"), READ, ALTER],
}
REST = [
    ("worker", "UPDATE target SET v = v + 1 WHERE k = 1"),
    ("migration", "UPDATE target SET v = v + 10"),
    ("worker", "INSERT INTO target SELECT 2, v FROM source WHERE k = 1"),
    ("worker", "COMMIT"),
    ("migration", "COMMIT"),
]


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16 --threads 1", 6) as c:
        conns, failed = {"worker": await connect(c, 1), "migration": await connect(c, 2)}, []

        async def run(before, case, who, sql):
            if before:
                await before
            try:
                await conns[who].q(sql)
            except PgError as error:
                failed.append((case, who, error.code))

        for case, start in STARTS.items():
            await conns["migration"].q("DROP TABLE IF EXISTS source, target")
            for table in "source", "target":
                await conns["migration"].q(f"CREATE TABLE {table} (k int PRIMARY KEY, v int)")
                await conns["migration"].q(f"INSERT INTO {table} VALUES (1, 1)")
            for conn in conns.values():
                await conn.q("BEGIN")
            last = {}
            for who, sql in ([READ] if CONTROL else []) + start + REST:
                last[who] = asyncio.create_task(run(last.get(who), case, who, sql))
                await asyncio.sleep(0.7)
            await asyncio.gather(*last.values())
        return verdict("nobody fails", failed, not failed)


sys.exit(asyncio.run(main()))
