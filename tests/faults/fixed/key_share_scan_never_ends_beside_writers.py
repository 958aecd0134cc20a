"""At READ COMMITTED, a query reads a referenced table FOR KEY SHARE, while a client inserts rows and soon updates a
column outside their key. The two do not conflict, so the query must answer, as it does at once in 0.4.0. It starts
again without end, since each run meets a new row that has changed. With CONTROL=1 the client updates only old rows."""

import asyncio
import os
import sys
import time

from lib import ask, connect, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
ROWS = 30_000
QUERY = "SET statement_timeout = '20s'; SELECT * FROM orders FOR KEY SHARE"


async def write(conn):
    for key in range(ROWS + 1, ROWS + 3000):
        await conn.q(f"INSERT INTO orders VALUES ({key}, 0)")
        await conn.q(f"UPDATE orders SET status = 1 WHERE id = {key - (ROWS if CONTROL else 3)}")
        await asyncio.sleep(0.01)


async def main(c):
    conn = await connect(c, 2)
    await conn.q("CREATE TABLE orders (id int PRIMARY KEY, status int); CREATE TABLE lines (o int REFERENCES orders)")
    await conn.q(f"INSERT INTO orders SELECT g, 0 FROM generate_series(1, {ROWS}) g")
    writer = asyncio.create_task(write(conn))
    await asyncio.sleep(0.5)
    began = time.monotonic()
    rows = await ask(c, 1, QUERY)
    writer.cancel()
    got = rows if isinstance(rows, str) else f"{len(rows)} rows"
    ok = not isinstance(rows, str) and len(rows) >= ROWS
    return verdict(f"at least {ROWS} rows", f"{got} after {time.monotonic() - began:.1f} s", ok)


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
