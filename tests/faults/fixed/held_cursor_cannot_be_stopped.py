"""A `WITH HOLD` cursor (psycopg's `withhold=True`, Django's `.iterator()`) reads the rest of its query inside the
commit, where nothing watches the session. While that query yields no row, a cancel, `pg_terminate_backend`,
`statement_timeout` and a closed connection all do nothing: it runs on for as long as it likes, and the transaction
keeps its row locks. PostgreSQL stops it at once on a cancel or a terminate."""

import asyncio
import os
import sys

from lib import ask, connect, verdict
from shared import shared_cluster

# A report with some early rows and a long tail.
QUERY = "SELECT id FROM orders UNION ALL SELECT count(*) FROM generate_series(1, 100000000000) i WHERE i % 7 = 9"


async def main():
    with shared_cluster("--memory-mib 512 --row-cache-mib 16") as c:
        admin, db = await connect(c, 2), await connect(c, 1)
        await admin.q(
            "CREATE TABLE orders (id int PRIMARY KEY, v int); INSERT INTO orders SELECT i, 0 FROM generate_series(1, 3000) i"
        )
        pid = await db.one("SELECT pg_backend_pid()")
        await db.q("SET statement_timeout = 2000; BEGIN; UPDATE orders SET v = 1 WHERE id = 1")
        await db.q(f"DECLARE c CURSOR {'' if os.environ.get('CONTROL') else 'WITH HOLD'} FOR {QUERY}")
        db.send("MOVE ALL IN c" if os.environ.get("CONTROL") else "COMMIT")
        await asyncio.sleep(1)
        await admin.q(f"SELECT pg_cancel_backend({pid})")
        await asyncio.sleep(2)
        await admin.q(f"SELECT pg_terminate_backend({pid})")
        await asyncio.sleep(2)
        db.close()
        await asyncio.sleep(10)
        got = (
            await admin.q(f"SELECT state FROM pg_stat_activity WHERE pid = {pid}"),
            await admin.one("SELECT count(*) FROM leasegrid.queries WHERE query LIKE 'DECLARE%'"),
            await ask(c, 3, "SET lock_timeout = 2000; UPDATE orders SET v = 2 WHERE id = 1 RETURNING v"),
        )
        print(
            "(the session, running queries, another writer of its row), 10 s after a cancel, a terminate and a closed socket"
        )
        return verdict(([], "0", [["2"]]), got, got == ([], "0", [["2"]]))


sys.exit(asyncio.run(main()))
