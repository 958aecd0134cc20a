"""One MERGE deletes a row and inserts another at its key. A DELETE of orders without lines waits for it, and must not
take the new order, which has a line, for the old. The control deletes and inserts in two statements."""

import asyncio
import os
import sys

from lib import connect, verdict
from shared import shared_cluster

REPLACE = """MERGE INTO orders USING (VALUES (1), (7)) s(x) ON id = x
    WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (1, 'new')"""
if os.environ.get("CONTROL"):
    REPLACE = "DELETE FROM orders WHERE id = 1; INSERT INTO orders VALUES (1, 'new')"


async def main(c):
    a, b = await connect(c, 1), await connect(c, 2)
    await a.q("CREATE TABLE orders (id int PRIMARY KEY, note text); CREATE TABLE lines (parent int PRIMARY KEY)")
    await a.q("INSERT INTO orders VALUES (1, 'old')")
    await a.q(f"BEGIN; {REPLACE}; INSERT INTO lines VALUES (1)")
    sweep = asyncio.create_task(b.q("DELETE FROM orders WHERE NOT EXISTS (SELECT FROM lines WHERE parent = id)"))
    await asyncio.sleep(1)
    await a.q("COMMIT")
    await sweep
    got = await a.q("SELECT note FROM orders")
    return verdict([["new"]], got, got == [["new"]])


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
