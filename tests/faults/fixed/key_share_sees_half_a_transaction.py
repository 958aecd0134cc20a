"""Transfers between two accounts keep their sum at 0. A query with FOR KEY SHARE, in a table that a foreign key refers to,
must see each transfer whole or not at all. CONTROL=1 reads with no locking clause."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

CLAUSE = "" if os.environ.get("CONTROL") else "FOR KEY SHARE"


async def main(c):
    reader, writer = await connect(c, 1), await connect(c, 2)
    await writer.q("CREATE TABLE accounts (id int PRIMARY KEY, balance int)")
    await writer.q("CREATE TABLE entries (id int PRIMARY KEY, account int REFERENCES accounts)")
    await writer.q("INSERT INTO accounts SELECT i, 0 FROM generate_series(1, 3000) i")

    async def transfer():
        while True:
            await writer.q(
                "UPDATE accounts SET balance = balance + CASE id WHEN 1 THEN -1 ELSE 1 END WHERE id IN (1, 3000)"
            )

    transfers, sums = asyncio.create_task(transfer()), []
    for _ in range(40):
        try:
            sums.append(sum(int(row[0]) for row in await reader.q(f"SELECT balance FROM accounts {CLAUSE}")))
        except PgError as error:
            assert error.code == "40001", error
    transfers.cancel()
    wrong = [own for own in sums if own]
    return verdict("every sum is 0", f"{len(wrong)} of {len(sums)} are not: {wrong[:10]}", sums and not wrong)


with shared_cluster("--memory-mib 256 --row-cache-mib 16") as c:
    sys.exit(asyncio.run(main(c)))
