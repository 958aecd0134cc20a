"""One statement reads a row with FOR KEY SHARE, and waits for its lease. The last holder writes the row and releases.
The new holder must get that write, or 40001. CONTROL=1 leaves the locking clause out."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

CLAUSE = "" if os.environ.get("CONTROL") else "FOR KEY SHARE"
ACQUIRE = (
    f"SELECT balance, lease_acquire('accounts', id, ttl => '30s', wait => '30s') FROM accounts WHERE id = 1 {CLAUSE}"
)


async def deposit(conn):
    while True:
        try:
            balance = int(await conn.one(ACQUIRE))
            return await conn.q(f"UPDATE accounts SET balance = {balance + 10} WHERE id = 1 RETURNING lease_release()")
        except PgError as error:
            if error.code == "0A000":
                return await conn.q("UPDATE accounts SET balance = balance + 10 WHERE id = 1")
            assert error.code == "40001", error


async def main(c):
    first, second = await connect(c, 1), await connect(c, 2)
    await first.q("CREATE TABLE accounts (id int PRIMARY KEY, balance int)")
    await first.q("CREATE TABLE entries (id int PRIMARY KEY, account int REFERENCES accounts)")
    await first.q("INSERT INTO accounts VALUES (1, 100)")

    await first.q("SELECT lease_acquire('accounts', 1, ttl => '30s')")
    waiter = asyncio.create_task(deposit(second))
    await asyncio.sleep(2)
    await first.q("UPDATE accounts SET balance = balance + 10 WHERE id = 1 RETURNING lease_release()")
    await asyncio.wait_for(waiter, 40)
    got = await first.one("SELECT balance FROM accounts")
    return verdict("120", got, got == "120")


with shared_cluster("--memory-mib 256 --row-cache-mib 16") as c:
    sys.exit(asyncio.run(main(c)))
