"""A transaction updates one row of a parent table, and then deletes a large range around it. That must work within the
node's memory, as it does in the control, where the updated row lies outside the range."""

import asyncio
import os
import sys

from lib import ask, connect, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def main(c):
    db = await connect(c, 1)
    await db.q("CREATE TABLE orders (id int PRIMARY KEY, n int, pad text)")
    await db.q("CREATE TABLE lines (id int PRIMARY KEY REFERENCES orders)")
    await db.q("INSERT INTO orders SELECT g, 0, repeat('x', 2000) FROM generate_series(0, 120000) g")
    update = f"UPDATE orders SET n = 1 WHERE id = {0 if CONTROL else 5}"
    got = await ask(c, 1, f"BEGIN; {update}; DELETE FROM orders WHERE id BETWEEN 1 AND 120000; COMMIT", 120)
    return verdict("it commits: []", got, got == [])


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
