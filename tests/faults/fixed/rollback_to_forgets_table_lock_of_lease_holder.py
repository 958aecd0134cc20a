"""A connection has an explicit lease on one row, and locks that row's table. Behind a savepoint it then fails to get a
row of another table, with NOWAIT, and rolls back to the savepoint. It converts the prices to cents, sets the sequence
to the highest number, and commits. An insert that waited for it must come after all that, and a reader from before must
not undo it. In the control that other row is free."""

import asyncio
import os
import sys

from lib import ask, connect, verdict
from pg import PgError
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def attempt(conn, sql):
    try:
        await conn.q(sql)
    except PgError as error:
        return error.code


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        holder, other, reader = [await connect(c, node) for node in (1, 2, 3)]
        await other.q("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1), (2)")
        await other.q("CREATE TABLE items (id int PRIMARY KEY, price int, n serial)")
        await other.q("INSERT INTO items VALUES (1, 5), (2, 5)")
        await other.q(f"SELECT lease_acquire('jobs', {2 if CONTROL else 1}, ttl => '5 min')")
        price = int(await reader.one("BEGIN; SELECT price FROM items WHERE id = 2"))

        await holder.q("SELECT lease_acquire('items', 1, ttl => '5 min')")
        await holder.q("BEGIN; LOCK TABLE items; SAVEPOINT attempt")
        print("NOWAIT:", await attempt(holder, "SELECT FROM jobs WHERE id = 1 FOR UPDATE NOWAIT"))
        await holder.q("ROLLBACK TO attempt")
        insert = asyncio.create_task(ask(c, 4, "INSERT INTO items VALUES (3, 500)"))
        while not insert.done() and not await other.q("SELECT FROM leasegrid.leases WHERE NOT granted"):
            await asyncio.sleep(0.05)
        await holder.q("UPDATE items SET price = price * 100")
        await holder.q("SELECT setval('items_n_seq', (SELECT max(n) FROM items)); COMMIT")

        assert await insert == []
        error = await attempt(reader, f"UPDATE items SET price = {price + 1} WHERE id = 2; COMMIT")
        print("the reader:", error or "committed")
        await other.q("INSERT INTO items VALUES (4, 500)")
        [got] = await other.q("SELECT count(*) FILTER (WHERE price < 500), count(*) - count(DISTINCT n) FROM items")
        return verdict("0 prices undone, and 0 repeated numbers", got, got == ["0", "0"])


sys.exit(asyncio.run(main()))
