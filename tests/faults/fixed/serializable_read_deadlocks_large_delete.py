"""A DELETE that is large enough for a load has ended, and its transaction is open. An older SERIALIZABLE transaction
then looks up one of those rows by a unique column. It should wait, and both should commit. But it gets the index entry
and waits for the row, so the delete's COMMIT fails with 40P01. In the control it finds the row by its primary key."""

import asyncio
import os
import sys

from lib import ask, cluster, connect, verdict

ROWS = 120_000
COLUMN = "id" if os.environ.get("CONTROL") else "a"
WAITERS = "SELECT count(*) FROM pg_stat_activity WHERE cardinality(pg_blocking_pids(pid)) > 0"


async def main(c):
    purge, reader = await connect(c, 1), await connect(c, 2)
    await purge.q("CREATE TABLE events (id int PRIMARY KEY, a int UNIQUE, b int UNIQUE)")
    await purge.q("CREATE TABLE users (id int PRIMARY KEY)")
    await purge.q(f"INSERT INTO events SELECT g, g, g FROM generate_series(1, {ROWS}) g")
    await reader.q("BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT FROM users WHERE id = 1")
    await purge.q(f"BEGIN; DELETE FROM events WHERE id <= {ROWS}")
    read = asyncio.create_task(reader.q(f"SELECT * FROM events WHERE {COLUMN} = {ROWS - 5}; COMMIT"))
    for _ in range(200):
        if read.done() or await ask(c, 2, WAITERS) == [["1"]]:
            break
        await asyncio.sleep(0.05)
    got = await asyncio.gather(purge.q("COMMIT"), read, return_exceptions=True)
    return verdict("the delete commits, and the reader finds no row: [[], []]", got, got == [[], []])


with cluster("--memory-mib 512 --row-cache-mib 16 --segment-kib 256", 6) as c:
    sys.exit(asyncio.run(main(c)))
