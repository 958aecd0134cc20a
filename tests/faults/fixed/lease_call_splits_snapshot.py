"""A query with a lease call in a subquery reads the rest of its tables at a second, later snapshot. So one SELECT shows
half of a transaction: here an account before a transfer, and the other one after it. It takes no fault."""

import asyncio
import os
import sys

from lib import cluster, connect, verdict

CONTROL = os.environ.get("CONTROL")


async def main():
    with cluster("--memory-mib 400") as c:
        reader, writer = await connect(c, 1), await connect(c, 2)
        for table in "checking", "savings":
            await writer.q(f"CREATE TABLE {table} (id int PRIMARY KEY, v int); INSERT INTO {table} VALUES (1, 100)")
        totals = []
        for call in "lease_acquire('checking', 2)", "lease_renew(), pg_sleep(1)":
            await writer.q("SELECT lease_acquire('checking', 2, ttl => '1 min')")
            query = f"""SELECT c.v + s.v FROM (SELECT id, v, {"pg_sleep(1)" if CONTROL else call}
                        FROM checking WHERE id = 1) c JOIN savings s ON s.id = c.id"""
            total = asyncio.create_task(reader.one(query))
            await asyncio.sleep(0.5)
            await writer.q("BEGIN; UPDATE checking SET v = v - 50; UPDATE savings SET v = v + 50; COMMIT")
            await writer.q("SELECT lease_release()")
            totals.append(await total)
            await reader.q("SELECT lease_release()")
        return verdict(["200", "200"], totals, totals == ["200", "200"])


sys.exit(asyncio.run(main()))
