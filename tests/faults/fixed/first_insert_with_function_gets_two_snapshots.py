"""A REPEATABLE READ block begins with an insert into a child table, whose value a function reads from another table. The
insert waits behind LOCK TABLE on the parent, and the block is then given a new snapshot, though it has read at the old
one. So it writes back a stale balance, and the other's withdrawal is lost. PostgreSQL 18 gives 40001.

CONTROL=1 reads the balance with a subquery."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
BALANCE = "(SELECT balance FROM accounts WHERE id = 1)" if CONTROL else "balance_of(1)"
SCHEMA = """
CREATE TABLE accounts (id int PRIMARY KEY, balance int);
CREATE TABLE branches (id int PRIMARY KEY);
CREATE TABLE deposits (id int PRIMARY KEY, branch int REFERENCES branches, balance_before int);
INSERT INTO accounts VALUES (1, 100);
INSERT INTO branches VALUES (1);
CREATE FUNCTION balance_of(account int) RETURNS int STABLE LANGUAGE sql AS 'SELECT balance FROM accounts WHERE id = account'
"""


async def until_waiting(task, watcher):
    while not task.done() and not await watcher.q("SELECT FROM leasegrid.leases WHERE NOT granted"):
        await asyncio.sleep(0.05)


async def main(c):
    locker, block, watcher = [await connect(c, node) for node in (1, 2, 3)]
    await locker.q(SCHEMA)
    await locker.q("BEGIN; LOCK TABLE branches IN EXCLUSIVE MODE")
    await block.q("BEGIN ISOLATION LEVEL REPEATABLE READ")
    insert = asyncio.create_task(block.one(f"INSERT INTO deposits VALUES (1, 1, {BALANCE}) RETURNING balance_before"))
    await until_waiting(insert, watcher)
    await locker.q("UPDATE accounts SET balance = balance - 50 WHERE id = 1; COMMIT")
    try:
        first = int(await insert)
        print("the block read", first, "and then", await block.one("SELECT balance FROM accounts WHERE id = 1"))
        await block.q(f"UPDATE accounts SET balance = {first + 1} WHERE id = 1; COMMIT")
    except PgError as error:
        print("the block failed with", error.code)
        assert error.code == "40001", error
    balance = await watcher.one("SELECT balance FROM accounts")
    return verdict("a balance of 51, or 50 after 40001", balance, balance in ("50", "51"))


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
