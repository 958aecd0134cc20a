"""SKIP LOCKED returns a row once, though it moves in the index and leaves the cache while the statement runs."""

import asyncio
import sys

from lib import connect, verdict
from shared import shared_cluster

# `currval` makes it lease one row at a time, so the others wait in its first page while it sleeps.
CLAIM = """SELECT id, currval('s'), pg_sleep(CASE id WHEN 1 THEN 12 ELSE 0 END)
    FROM jobs ORDER BY place LIMIT 50 FOR UPDATE SKIP LOCKED"""


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 1", 6) as c:
        worker, holder, mover = [await connect(c, node) for node in (1, 2, 3)]
        await mover.q("CREATE SEQUENCE s; CREATE TABLE jobs (id int PRIMARY KEY, place int, body text)")
        await mover.q("CREATE INDEX ON jobs (place)")
        await mover.q("INSERT INTO jobs SELECT g, 10 * g FROM generate_series(1, 200) g")
        await worker.q("SELECT nextval('s')")
        await holder.q("BEGIN; SELECT FROM jobs WHERE id BETWEEN 3 AND 70 FOR UPDATE")
        claim = asyncio.create_task(worker.q(CLAIM))
        await asyncio.sleep(0.5)
        await mover.q("UPDATE jobs SET place = 905 WHERE id = 2")
        for start in range(1000, 4000, 500):
            await mover.q(
                f"INSERT INTO jobs SELECT g, 10 * g, repeat('x', 7000) FROM generate_series({start}, {start + 499}) g"
            )
        while not claim.done():
            for start in range(1000, 4000, 20):
                await mover.q(f"SELECT body FROM jobs WHERE id IN {tuple(range(start, start + 20))}")
        ids = [row[0] for row in await claim]
        return verdict("50 different rows", ids, len(ids) == len(set(ids)) == 50)


sys.exit(asyncio.run(main()))
