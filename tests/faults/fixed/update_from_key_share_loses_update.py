"""An UPDATE adds 1 to balances that it reads FOR KEY SHARE, behind a transfer that has both FOR UPDATE.
It must keep the whole transfer, as PostgreSQL does. With CONTROL=1 it reads them FOR SHARE."""

import asyncio
import os
import sys

from lib import connect, verdict
from shared import shared_cluster

LOCK = "FOR SHARE" if os.environ.get("CONTROL") else "FOR KEY SHARE"


async def main(c):
    reader, writer = await connect(c, 1), await connect(c, 2)
    await writer.q("CREATE TABLE accounts (id int PRIMARY KEY, balance int)")
    await writer.q("CREATE TABLE entries (id int PRIMARY KEY, account int REFERENCES accounts)")
    await writer.q("INSERT INTO accounts VALUES (1, 100), (2, 100)")
    await writer.q("BEGIN; SELECT * FROM accounts WHERE id IN (1, 2) FOR UPDATE")
    await writer.q("UPDATE accounts SET balance = 70 WHERE id = 1; UPDATE accounts SET balance = 130 WHERE id = 2")
    source = f"(SELECT * FROM accounts {LOCK}) s"
    read = asyncio.create_task(
        reader.q(f"UPDATE accounts a SET balance = s.balance + 1 FROM {source} WHERE s.id = a.id")
    )
    await asyncio.sleep(1)
    await writer.q("COMMIT")
    await read
    got = [row[0] for row in await reader.q("SELECT balance FROM accounts ORDER BY id")]
    return verdict(expected := ["71", "131"], got, got == expected)


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
