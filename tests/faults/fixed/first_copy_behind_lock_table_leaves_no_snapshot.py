"""The first statement of a REPEATABLE READ block is a COPY that waits behind LOCK TABLE. After it has ended, another
client changes a price. The block's snapshot is from its first statement, so it must not see that, as in PostgreSQL.
In the control it inserts the row instead."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

FIRST = "INSERT INTO orders VALUES (2)" if os.environ.get("CONTROL") == "1" else "COPY orders FROM STDIN"


async def main(c):
    other, block = await connect(c, 1), await connect(c, 2)
    await other.q("CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE prices (id int PRIMARY KEY, n int)")
    await other.q("INSERT INTO prices VALUES (1, 10)")
    await other.q("BEGIN; LOCK TABLE orders; INSERT INTO orders VALUES (1)")
    await block.q("BEGIN ISOLATION LEVEL REPEATABLE READ")
    waiter = asyncio.create_task(block.q(FIRST, b"2\n"))
    await asyncio.sleep(1)
    await other.q("COMMIT")
    try:
        await waiter
        await asyncio.sleep(0.5)
        await other.q("UPDATE prices SET n = 99")
        got = await block.one("SELECT n FROM prices; COMMIT")
    except PgError as error:
        got = str(error)
    return verdict(10, got, got == "10")


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(asyncio.wait_for(main(c), 60)))
