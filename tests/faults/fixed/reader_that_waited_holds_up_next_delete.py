"""A SERIALIZABLE reader has waited for one large DELETE, and stays open. A second large DELETE, of other rows and values,
must not wait for it. In the control the reader comes after the first has ended."""

import asyncio
import os
import sys

from lib import ask, cluster, connect, verdict

ROWS = 110_000
PURGE = "BEGIN; DELETE FROM events WHERE id > 0"
WAITERS = "SELECT count(*) FROM pg_stat_activity WHERE cardinality(pg_blocking_pids(pid)) > 0"


async def main(c):
    purge, reader = await connect(c, 1), await connect(c, 2)
    await purge.q("CREATE TABLE events (id int PRIMARY KEY, a int UNIQUE, b int UNIQUE)")
    await purge.q(f"INSERT INTO events SELECT g, 2 * g, g FROM generate_series(1, {ROWS}) g")
    await purge.q("BEGIN" if os.environ.get("CONTROL") else PURGE)
    await reader.q("SET idle_in_transaction_session_timeout = 0")
    look_up = f"BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT * FROM events WHERE a = {2 * ROWS - 11}"
    read = asyncio.create_task(reader.q(look_up))
    while not read.done() and await ask(c, 2, WAITERS) != [["1"]]:
        await asyncio.sleep(0.05)
    await asyncio.gather(purge.q("ROLLBACK"), read)
    got = await ask(c, 1, f"SET lock_timeout = '5s'; {PURGE}; COMMIT", 120)
    return verdict("the second delete commits: []", got, got == [])


with cluster("--memory-mib 512 --row-cache-mib 16 --segment-kib 256", 6) as c:
    sys.exit(asyncio.run(main(c)))
