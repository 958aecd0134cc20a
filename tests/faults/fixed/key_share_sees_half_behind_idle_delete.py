"""A transfer deletes the payer if it is empty, which it is not, and then updates it. One FOR KEY SHARE
statement, held up meanwhile by a lock on a third row, must see all of the transfer or none. The control leaves out
the DELETE that deletes nothing."""

import asyncio
import os
import sys

from lib import connect, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def main(c):
    reader, writer, holder = [await connect(c, node) for node in (1, 2, 3)]
    await writer.q("CREATE TABLE accounts (id int PRIMARY KEY, balance int)")
    await writer.q("CREATE TABLE entries (id int PRIMARY KEY, account int REFERENCES accounts)")
    await writer.q("INSERT INTO accounts SELECT i, 100 FROM generate_series(1, 5000) i")
    await holder.q("BEGIN; SELECT FROM accounts WHERE id = 2 FOR UPDATE")
    total = asyncio.create_task(reader.q("SELECT id, balance FROM accounts ORDER BY id FOR KEY SHARE"))
    await asyncio.sleep(1)
    async with asyncio.timeout(20):
        await writer.q("BEGIN; UPDATE accounts SET balance = balance + 10 WHERE id = 4999")
        if not CONTROL:
            await writer.q("DELETE FROM accounts WHERE id = 5000 AND balance = 0")
            assert writer.tag == "DELETE 0"
        await writer.q("UPDATE accounts SET balance = balance - 10 WHERE id = 5000")
        await writer.q("COMMIT")
        await holder.q("COMMIT")
        got = [int(balance) for _, balance in (await total)[-2:]]
    return verdict("[100, 100] or [110, 90]", got, sum(got) == 200)


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
