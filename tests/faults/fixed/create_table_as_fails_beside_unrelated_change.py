"""At READ COMMITTED, CREATE TABLE AS from a view does not fail with 40001 just because another session creates and drops
something else. Here it is a block's second statement. The control reads the view's table."""

import asyncio
import collections
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

SOURCE = "prices" if os.environ.get("CONTROL") == "1" else "shown"


async def change(conn):
    while True:
        for sql in "CREATE VIEW unrelated AS SELECT 1", "DROP VIEW unrelated":
            await conn.q(sql)
            await asyncio.sleep(0.05)


async def main():
    with shared_cluster("--memory-mib 256 --threads 1", 6) as c:
        conn, outcomes = await connect(c, 1), collections.Counter()
        await conn.q("CREATE TABLE prices (id int PRIMARY KEY); CREATE VIEW shown AS SELECT id FROM prices")
        changes = asyncio.create_task(change(await connect(c, 2)))
        for id in range(60):
            try:
                await conn.q(f"BEGIN; INSERT INTO prices VALUES ({id})")
                await conn.q(f"CREATE TABLE report AS SELECT id FROM {SOURCE}")
                outcomes["done"] += 1
            except PgError as error:
                outcomes[error.code] += 1
            await conn.q("ROLLBACK")
        assert not changes.done()
        return verdict("all done", dict(outcomes), set(outcomes) == {"done"})


sys.exit(asyncio.run(main()))
