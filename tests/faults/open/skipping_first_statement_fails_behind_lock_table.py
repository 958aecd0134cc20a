"""The first statement of a REPEATABLE READ block inserts one order and skips another. It waits behind LOCK TABLE on the
accounts, under which another account changes. The block must commit, as in PostgreSQL. The control skips no order."""

import asyncio
import os
import sys

from lib import ask, connect, verdict
from shared import shared_cluster

SECOND = 6 if os.environ.get("CONTROL") == "1" else 5
WAITERS = "SELECT count(*) FROM pg_stat_activity WHERE cardinality(pg_blocking_pids(pid)) > 0"
STEPS = f"INSERT INTO orders VALUES (1, 2), ({SECOND}, 2) ON CONFLICT DO NOTHING; UPDATE accounts SET n = 1 WHERE n = 0"


async def main(c):
    locker = await connect(c, 1)
    await locker.q("CREATE TABLE accounts (id int PRIMARY KEY, n int)")
    await locker.q("CREATE TABLE orders (id int PRIMARY KEY, account int REFERENCES accounts)")
    await locker.q("INSERT INTO accounts VALUES (1, 7), (2, 0); INSERT INTO orders VALUES (5, 2)")
    await locker.q("BEGIN; LOCK TABLE accounts; UPDATE accounts SET n = 8 WHERE id = 1")
    waiter = asyncio.create_task(ask(c, 2, f"BEGIN ISOLATION LEVEL REPEATABLE READ; {STEPS}; COMMIT"))
    while not waiter.done() and await ask(c, 2, WAITERS) != [["1"]]:
        await asyncio.sleep(0.05)
    await locker.q("COMMIT")
    got = await waiter
    return verdict("it commits", got, not isinstance(got, str))


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
