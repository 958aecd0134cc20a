"""A clean-up of orders without lines waits for order 1. Meanwhile the empty order 2 is deleted and inserted again, by
two lone statements that have both queued behind its holder. The new order then gets a line. The clean-up must spare it,
as in PostgreSQL. In the control the INSERT is sent only after the DELETE has ended."""

import asyncio
import os
import sys

from lib import ask, connect, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        first, second = await connect(c, 1), await connect(c, 2)

        async def queue(sql, waiters):
            task = asyncio.create_task(ask(c, 3, sql))
            while not task.done() and len(await first.q("SELECT FROM leasegrid.leases WHERE NOT granted")) < waiters:
                await asyncio.sleep(0.05)
            return task

        await first.q("CREATE TABLE orders (id int PRIMARY KEY, note text); CREATE TABLE lines (of int PRIMARY KEY)")
        await first.q("INSERT INTO orders VALUES (1, 'old'), (2, 'old')")
        await first.q("BEGIN; SELECT FROM orders WHERE id = 1 FOR UPDATE")
        await second.q("BEGIN; SELECT FROM orders WHERE id = 2 FOR UPDATE")
        clean_up = await queue("DELETE FROM orders WHERE NOT EXISTS (SELECT FROM lines WHERE of = id)", 1)
        delete = await queue("DELETE FROM orders WHERE id = 2", 2)
        if CONTROL:
            await second.q("COMMIT; BEGIN")
            await delete
        insert = await queue("INSERT INTO orders VALUES (2, 'new')", 3)
        await second.q("COMMIT")
        assert [await delete, await insert] == [[], []]
        await second.q("INSERT INTO lines VALUES (2)")
        await first.q("COMMIT")
        assert await clean_up == []
        got = await first.q("SELECT * FROM orders")
        return verdict([["2", "new"]], got, got == [["2", "new"]])


sys.exit(asyncio.run(main()))
