"""A REPEATABLE READ block begins with COPY FROM, and the table's BEFORE trigger reads a balance. The COPY waits behind
LOCK TABLE, and the block is then given a new snapshot, though its trigger has read at the old one. So it writes back a
stale balance, and the other's withdrawal is lost.

CONTROL=1 adds the row with INSERT."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
WRITE = "INSERT INTO deposits (id) VALUES (1)" if CONTROL else "COPY deposits (id) FROM STDIN"
SCHEMA = """
CREATE TABLE accounts (id int PRIMARY KEY, balance int);
CREATE TABLE deposits (id int PRIMARY KEY, balance_before int);
INSERT INTO accounts VALUES (1, 100);
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN SELECT balance INTO NEW.balance_before FROM accounts WHERE id = 1; RETURN NEW; END $$;
CREATE TRIGGER note BEFORE INSERT ON deposits FOR EACH ROW EXECUTE FUNCTION note()
"""


async def until_waiting(task, watcher):
    while not task.done() and not await watcher.q("SELECT FROM leasegrid.leases WHERE NOT granted"):
        await asyncio.sleep(0.05)


async def main(c):
    locker, block, watcher = [await connect(c, node) for node in (1, 2, 3)]
    await locker.q(SCHEMA)
    await locker.q("BEGIN; LOCK TABLE deposits IN EXCLUSIVE MODE")
    await block.q("BEGIN ISOLATION LEVEL REPEATABLE READ")
    write = asyncio.create_task(block.q(WRITE, b"1\n"))
    await until_waiting(write, watcher)
    await locker.q("UPDATE accounts SET balance = balance - 50 WHERE id = 1; COMMIT")
    try:
        await write
        print("the block read", await block.q("SELECT balance_before, balance FROM deposits, accounts"))
        await block.q("UPDATE accounts SET balance = (SELECT balance_before + 1 FROM deposits) WHERE id = 1; COMMIT")
    except PgError as error:
        print("the block failed with", error.code)
        assert error.code == "40001", error
    balance = await watcher.one("SELECT balance FROM accounts")
    return verdict("a balance of 51, or 50 after 40001", balance, balance in ("50", "51"))


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
