"""A tag is added under LOCK TABLE. A REPEATABLE READ block with an older snapshot waits behind that lock to add it too,
unless it is there. The block must fail or find the tag, as it does in the control, which uses NOT EXISTS."""

import asyncio
import os
import sys

from lib import ask, connect, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
WAITERS = "SELECT count(*) FROM pg_stat_activity WHERE cardinality(pg_blocking_pids(pid)) > 0"
WRITES = [
    "MERGE INTO tags USING (VALUES ('x')) s (new) ON name = new WHEN NOT MATCHED THEN INSERT VALUES (new, 1)",
    "WITH old AS (UPDATE tags SET n = n + 1 WHERE name = 'x' RETURNING 1)"
    " INSERT INTO tags SELECT 'x', 1 WHERE NOT EXISTS (SELECT FROM old)",
]
PLAIN = "INSERT INTO tags SELECT 'x', 1 WHERE NOT EXISTS (SELECT FROM tags WHERE name = 'x')"


async def main(c):
    locker, writer, got = await connect(c, 1), await connect(c, 2), []
    await locker.q("CREATE TABLE tags (name text, n int)")
    for write in [PLAIN] if CONTROL else WRITES:
        await locker.q("DELETE FROM tags")
        await writer.q("ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        await locker.q("BEGIN; LOCK TABLE tags; INSERT INTO tags VALUES ('x', 1)")
        waiter = asyncio.create_task(writer.q(f"{write}; COMMIT"))
        while not waiter.done() and await ask(c, 2, WAITERS) != [["1"]]:
            await asyncio.sleep(0.05)
        await asyncio.gather(locker.q("COMMIT"), waiter, return_exceptions=True)
        got.append(await locker.one("SELECT count(*) FROM tags"))
    return verdict("one tag each time", got, set(got) == {"1"})


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
