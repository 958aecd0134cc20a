"""A statement that shows a row beside its acquire fails with 40001 if the row was changed before the grant, also if the table
moved to new storage while the statement waited for a lease in another table. The control uses DELETE for TRUNCATE."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

EMPTY = "DELETE FROM stock" if os.environ.get("CONTROL") == "1" else "TRUNCATE stock"


async def main():
    with shared_cluster("--memory-mib 256 --threads 1", 6) as c:
        other, holder = await connect(c, 1), await connect(c, 2)
        await other.q("CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE stock (id int PRIMARY KEY, n int)")
        await other.q("INSERT INTO stock VALUES (1, 10)")
        await other.q("SELECT lease_acquire('orders', 1, ttl => '1min')")
        both = (
            "SELECT n, lease_acquire('orders', 1, wait => '1min'), lease_acquire('stock', id) FROM stock WHERE id = 1"
        )
        acquiring = asyncio.create_task(holder.one(both))
        await asyncio.sleep(1)
        await other.q(f"{EMPTY}; INSERT INTO stock VALUES (1, 500)")
        await other.q("SELECT lease_release()")
        try:
            n = int(await acquiring)
        except PgError as error:
            return verdict("40001", error, error.code == "40001")
        await holder.q(f"UPDATE stock SET n = {n - 1} WHERE id = 1")
        left = await other.one("SELECT n FROM stock")
        return verdict("40001, or 500 read and 499 left", f"{n} read and {left} left", left == "499")


sys.exit(asyncio.run(main()))
