"""Several statements in one message or pipeline are one transaction. If such a transaction takes or uses one lease
and then only reads, its commit does not check that lease. So it succeeds although the lease was lost and another
client has written: a row that it holds FOR UPDATE changes between two of its reads, and a reader under lease_use()
is shown half of the next holder's work. The same statements between BEGIN and COMMIT fail, as promised, with 40001
and 55L01."""

import asyncio
import os
import sys

from lib import ask, cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL") == "1"


async def run(conn, sql):
    try:
        return [
            row[0] for row in await conn.q(f"BEGIN; {sql}; COMMIT" if CONTROL else sql) if row[0] not in ("", "t", None)
        ]
    except PgError as e:
        await conn.q("ROLLBACK")
        return e.code


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8") as c:
        await ask(
            c,
            1,
            "CREATE TABLE orders (id int PRIMARY KEY, v text); CREATE TABLE lines (id int PRIMARY KEY, v text);"
            "INSERT INTO orders VALUES (1, 'old'); INSERT INTO lines VALUES (1, 'old'), (2, 'old')",
        )
        owner = int((await ask(c, 1, "SELECT owner FROM leasegrid.tablets WHERE table_name = 'orders'"))[0][0])
        a, b = [await connect(c, owner % 8 + 1) for _ in "ab"]

        # No fault: an explicit lease on an order guards its lines, and runs out.
        token = await a.one("SELECT lease_acquire('orders', 1, ttl => '1s', attach => false)")
        reader = asyncio.create_task(
            run(
                a,
                f"SELECT lease_use('orders', 1, {token}); SELECT v FROM lines WHERE id = 1; SELECT pg_sleep(3); SELECT v FROM lines WHERE id = 2",
            )
        )
        await b.q("SELECT lease_acquire('orders', 1); UPDATE lines SET v = 'new'; SELECT lease_release()")
        explicit = await reader

        # The owner of a row that is held FOR UPDATE is killed.
        reader = asyncio.create_task(
            run(
                a, "SELECT v FROM orders WHERE id = 1 FOR UPDATE; SELECT pg_sleep(6); SELECT v FROM orders WHERE id = 1"
            )
        )
        await asyncio.sleep(0.5)
        c.kill(owner)
        await b.q("UPDATE orders SET v = 'new' WHERE id = 1")
        locked = await reader

        def sound(got):
            return got in ("55L01", "40001") or len(set(got)) == 1

        return verdict(
            "55L01 and 40001, or two reads that agree",
            f"under lease_use {explicit}, under FOR UPDATE {locked}",
            sound(explicit) and sound(locked),
        )


sys.exit(asyncio.run(main()))
