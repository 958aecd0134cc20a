"""The first statement of a REPEATABLE READ block inserts an order, and exports its snapshot in RETURNING. It waits
behind LOCK TABLE on the parent, under which a price changes. The block and one that imports the snapshot must see the
same price, or fail. In the control a second statement exports it."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

EXPORT = "; SELECT" if os.environ.get("CONTROL") == "1" else "RETURNING"
BEGIN = "BEGIN ISOLATION LEVEL REPEATABLE READ"


async def main(c):
    other, block = await connect(c, 1), await connect(c, 2)
    await other.q("CREATE TABLE accounts (id int PRIMARY KEY); CREATE TABLE prices (n int)")
    await other.q("CREATE TABLE orders (id int PRIMARY KEY, account int REFERENCES accounts)")
    await other.q("INSERT INTO accounts VALUES (1); INSERT INTO prices VALUES (10)")
    await other.q("BEGIN; LOCK TABLE accounts; INSERT INTO accounts VALUES (2); UPDATE prices SET n = 99")
    name = asyncio.create_task(block.one(f"{BEGIN}; INSERT INTO orders VALUES (1, 1) {EXPORT} pg_export_snapshot()"))
    await asyncio.sleep(1)
    await other.q("COMMIT")
    try:
        await other.q(f"{BEGIN}; SET TRANSACTION SNAPSHOT '{await name}'")
        got = [await own.one("TABLE prices") for own in (block, other)]
    except PgError as error:
        return verdict("40001", error, error.code == "40001")
    return verdict("the same price twice", got, got[0] == got[1])


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(asyncio.wait_for(main(c), 60)))
