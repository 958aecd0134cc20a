"""The first statement of a REPEATABLE READ block inserts an order, and waits behind LOCK TABLE on the accounts that it
refers to, under which another account changes. The block reads nothing before that lock has ended, so it must commit,
as in PostgreSQL. In the control it locks its account first."""

import asyncio
import os
import sys

from lib import ask, connect, verdict
from shared import shared_cluster

FIRST = "SELECT FROM accounts WHERE id = 2 FOR UPDATE;" if os.environ.get("CONTROL") == "1" else ""
WAITERS = "SELECT count(*) FROM pg_stat_activity WHERE cardinality(pg_blocking_pids(pid)) > 0"
STEPS = "INSERT INTO orders VALUES (1, 2); UPDATE accounts SET n = n + 1 WHERE code = 2"


async def main(c):
    locker = await connect(c, 1)
    await locker.q("CREATE TABLE accounts (id int PRIMARY KEY, code int UNIQUE, n int)")
    await locker.q("CREATE TABLE orders (id int PRIMARY KEY, account int REFERENCES accounts)")
    await locker.q("INSERT INTO accounts VALUES (1, 1, 0), (2, 2, 0)")
    await locker.q("BEGIN; LOCK TABLE accounts; UPDATE accounts SET n = n + 1 WHERE id = 1")
    waiter = asyncio.create_task(ask(c, 2, f"BEGIN ISOLATION LEVEL REPEATABLE READ; {FIRST} {STEPS}; COMMIT"))
    while not waiter.done() and await ask(c, 2, WAITERS) != [["1"]]:
        await asyncio.sleep(0.05)
    await locker.q("COMMIT")
    got = await waiter
    return verdict("it commits", got, not isinstance(got, str))


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
