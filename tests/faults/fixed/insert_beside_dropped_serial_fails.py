"""An INSERT that does not name a serial column succeeds while that column is dropped. The control's column is a plain
integer with a default."""

import asyncio
import collections
import itertools
import os
import sys
import time

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    with shared_cluster("--memory-mib 512 --row-cache-mib 16 --threads 1", 6) as c:
        column = "n int DEFAULT 1" if CONTROL else "n serial"
        admin, errors, keys = await connect(c, 1), collections.Counter(), itertools.count()
        await admin.q(f"CREATE TABLE t (id int PRIMARY KEY, {column})")
        end = time.monotonic() + 8

        async def insert(node):
            conn = await connect(c, node)
            while time.monotonic() < end:
                try:
                    await conn.q(f"INSERT INTO t (id) VALUES ({next(keys)})")
                except PgError as e:
                    errors[str(e)] += 1

        async def migrate():
            while time.monotonic() < end:
                await admin.q("ALTER TABLE t DROP n")
                await asyncio.sleep(0.02)
                await admin.q(f"ALTER TABLE t ADD {column}")
                await asyncio.sleep(0.02)

        await asyncio.gather(migrate(), *map(insert, range(2, 7)))
        return verdict("no insert fails", dict(errors), not errors)


sys.exit(asyncio.run(main()))
