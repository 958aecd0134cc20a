"""The first statement of a REPEATABLE READ block is a COPY that waits behind LOCK TABLE, under which another row
changes. The block reads nothing before that lock has ended, so it must commit, as in PostgreSQL. In the control it
inserts the row instead."""

import asyncio
import os
import sys

from lib import ask, connect, verdict
from shared import shared_cluster

FIRST = "INSERT INTO accounts VALUES (2, 0)" if os.environ.get("CONTROL") == "1" else "COPY accounts FROM STDIN"
WAITERS = "SELECT count(*) FROM pg_stat_activity WHERE cardinality(pg_blocking_pids(pid)) > 0"


async def block(conn):
    await conn.q("BEGIN ISOLATION LEVEL REPEATABLE READ")
    await conn.q(FIRST, b"2\t0\n")
    return await conn.q("SELECT count(*) FROM accounts; COMMIT")


async def main(c):
    locker = await connect(c, 1)
    await locker.q("CREATE TABLE accounts (id int PRIMARY KEY, n int); INSERT INTO accounts VALUES (1, 0)")
    await locker.q("BEGIN; LOCK TABLE accounts; UPDATE accounts SET n = n + 1 WHERE id = 1")
    waiter = asyncio.create_task(block(await connect(c, 2)))
    while not waiter.done() and await ask(c, 2, WAITERS) != [["1"]]:
        await asyncio.sleep(0.05)
    _, got = await asyncio.gather(locker.q("COMMIT"), waiter, return_exceptions=True)
    return verdict("it counts 2, and commits", got, got == [["2"]])


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(asyncio.wait_for(main(c), 60)))
