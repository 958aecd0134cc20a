"""A view's computed `numeric` has a precision and scale here, and none in PostgreSQL. `CREATE TABLE (LIKE view)`
copies them, so the new table silently rounds what is inserted: a discount of 0.25 is saved as 0.3, because the view
has the constant 0.0 there. PostgreSQL 18 saves every digit. In the control the table is made by `CREATE TABLE AS ..
WITH NO DATA`."""

import asyncio
import os
import sys

from lib import connect, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        db = await connect(c, 1)
        await db.q("CREATE TABLE sales (id int PRIMARY KEY, price numeric(8, 2), grams bigint)")
        await db.q("CREATE VIEW report AS SELECT sum(price) AS total, sum(grams) AS weight, 0.0 AS discount FROM sales")
        await db.q("CREATE TABLE saved " + ("AS SELECT * FROM report WITH NO DATA" if CONTROL else "(LIKE report)"))
        expected = [["10.125", "2.5", "0.25"]]
        await db.q(f"INSERT INTO saved VALUES ({', '.join(expected[0])})")
        got = await db.q("SELECT * FROM saved")
        return verdict(expected, got, got == expected)


sys.exit(asyncio.run(main()))
