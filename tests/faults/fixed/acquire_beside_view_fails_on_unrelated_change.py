"""A statement waits for a lease, and then reads a view. It does not fail because another session has made an unrelated table
meanwhile. The control reads the view's table."""

import asyncio
import os
import sys

from lib import ask, connect, verdict
from shared import shared_cluster

SOURCE = "stock" if os.environ.get("CONTROL") == "1" else "shown"
READ = f"""WITH held AS (SELECT lease_acquire('stock', 1, wait => '20s') AS token)
    SELECT n, token > 0 FROM held, {SOURCE} WHERE id = 1"""


async def main():
    with shared_cluster("--memory-mib 256 --threads 1", 6) as c:
        conn = await connect(c, 1)
        await conn.q("CREATE TABLE stock (id int PRIMARY KEY, n int); INSERT INTO stock VALUES (1, 5)")
        await conn.q("CREATE VIEW shown AS SELECT id, n FROM stock")
        await conn.q("SELECT lease_acquire('stock', 1, ttl => '1min')")
        waiting = asyncio.create_task(ask(c, 2, READ))
        await asyncio.sleep(1)
        await conn.q("CREATE TABLE unrelated (id int)")
        await conn.q("SELECT lease_release()")
        got = await waiting
        return verdict([["5", "t"]], got, got == [["5", "t"]])


sys.exit(asyncio.run(main()))
