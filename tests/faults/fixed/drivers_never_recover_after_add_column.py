"""After `ALTER TABLE .. ADD COLUMN`, every pooled asyncpg (and JDBC) connection that has run a `SELECT *` fails
that query for ever with 0A000. PostgreSQL marks "cached plan must not change result type" with the routine
`RevalidateCachedQuery` in the error's R field. By that the drivers know to prepare the statement again, and the
application sees nothing. Leasegrid sends the same code and words without the field, so they keep the dead
statement."""

import asyncio
import os
import sys

import asyncpg
from lib import verdict
from shared import shared_cluster

QUERY = "SELECT * FROM orders WHERE id = $1"


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16") as c:
        admin = await asyncpg.connect(c.url(2))
        await admin.execute("CREATE TABLE orders (id int PRIMARY KEY, total int); INSERT INTO orders VALUES (1, 100)")
        pool = await asyncpg.create_pool(c.url(1), min_size=4, max_size=4)

        async def request():
            try:
                return (await pool.fetchrow(QUERY, 1))["total"] == 100
            except asyncpg.PostgresError as e:
                request.error = f"{e.sqlstate} {e}"
                return False

        request.error = ""
        assert all(await asyncio.gather(*[request() for _ in range(20)]))
        await admin.execute(
            "CREATE INDEX ON orders (total)" if os.environ.get("CONTROL") else "ALTER TABLE orders ADD COLUMN note text"
        )
        rounds = []
        for _ in range(5):
            rounds.append(sum(await asyncio.gather(*[request() for _ in range(20)])))
            await asyncio.sleep(1)
        pool.terminate()
        return verdict(
            "20 of 20 requests answered in each of five rounds, as on PostgreSQL",
            f"{rounds} {request.error}",
            rounds == [20] * 5,
        )


sys.exit(asyncio.run(main()))
