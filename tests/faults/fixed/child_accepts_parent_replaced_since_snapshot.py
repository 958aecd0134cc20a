"""After a REPEATABLE READ block has taken its snapshot, an account is deleted, and another gets its key. The block
then inserts an order for the account that it sees. That must fail with 40001, as in PostgreSQL. In the control the
account is only deleted."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

REFILL = "" if os.environ.get("CONTROL") == "1" else "INSERT INTO accounts VALUES (1, 'new')"


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        block, other = await connect(c, 1), await connect(c, 2)
        await other.q("CREATE TABLE accounts (id int PRIMARY KEY, note text); INSERT INTO accounts VALUES (1, 'old')")
        await other.q("CREATE TABLE orders (id int PRIMARY KEY, account int REFERENCES accounts)")
        await block.q("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE accounts")
        await other.q(f"DELETE FROM accounts; {REFILL}")
        try:
            await block.q("INSERT INTO orders VALUES (1, 1); COMMIT")
            got = "it commits"
        except PgError as error:
            got = error.code
        return verdict("40001", got, got == "40001")


sys.exit(asyncio.run(main()))
