"""The first statement of a REPEATABLE READ block names a row by its key, and waits behind LOCK TABLE, under which
another row changes. The block reads nothing before that lock has ended, so it must commit, as in PostgreSQL. In the
control it finds its row by another column."""

import asyncio
import os
import sys

from lib import ask, connect, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
WAITERS = "SELECT count(*) FROM pg_stat_activity WHERE cardinality(pg_blocking_pids(pid)) > 0"
BLOCKS = [
    "SELECT FROM accounts WHERE {0} = 2 FOR UPDATE; UPDATE accounts SET n = n + 1 WHERE id = 2",
    "UPDATE accounts SET n = n + 1 WHERE {0} = 2; SELECT FROM accounts WHERE id = 2",
]


async def main(c):
    locker, got = await connect(c, 1), []
    await locker.q("CREATE TABLE accounts (id int PRIMARY KEY, code int, n int)")
    await locker.q("INSERT INTO accounts VALUES (1, 1, 0), (2, 2, 0)")
    for block in BLOCKS:
        await locker.q("BEGIN; LOCK TABLE accounts; UPDATE accounts SET n = n + 1 WHERE id = 1")
        steps = block.format("code" if CONTROL else "id")
        waiter = asyncio.create_task(ask(c, 2, f"BEGIN ISOLATION LEVEL REPEATABLE READ; {steps}; COMMIT"))
        while not waiter.done() and await ask(c, 2, WAITERS) != [["1"]]:
            await asyncio.sleep(0.05)
        await locker.q("COMMIT")
        got.append(await waiter)
    return verdict("both commit", got, got == [[[]], [[]]])


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
