"""Blocks have locked a checking account when its owner dies. Another transaction then closes the savings account, and
moves its balance there. Each block must fail, or find 200 in all, however it goes on to lock the savings. In the
control it names them by their primary key."""

import asyncio
import os
import sys

from lib import ask, cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL") == "1"
OWNER = "SELECT owner FROM leasegrid.tablets WHERE table_name = 'checking'"
READS = [
    "SELECT balance FROM savings WHERE number = 1 FOR SHARE",
    "SELECT balance FROM savings FOR UPDATE",
    "DELETE FROM savings WHERE id = 1 RETURNING balance",
    "LOCK TABLE savings; SELECT balance FROM savings",
]


async def main(c):
    for table in "checking", "savings":
        await ask(c, 1, f"CREATE TABLE {table} (id int PRIMARY KEY, number int UNIQUE, balance int)")
        await ask(c, 1, f"INSERT INTO {table} VALUES (1, 1, 100)")
    owner = int((await ask(c, 1, OWNER))[0][0])
    node, blocks, got = next(n for n in c.members if n != owner), [], []
    for read in ["SELECT balance FROM savings WHERE id = 1 FOR SHARE"] if CONTROL else READS:
        reader = await connect(c, node)
        blocks.append((reader, await reader.q("BEGIN; SELECT balance FROM checking WHERE id = 1 FOR SHARE"), read))
    c.kill(owner)
    await (await connect(c, node)).q("UPDATE checking SET balance = 200; DELETE FROM savings")
    for reader, first, read in blocks:
        try:
            got.append(sum(int(balance) for (balance,) in first + await reader.q(read)))
        except PgError as error:
            got.append(error.code)
        await reader.q("ROLLBACK")
    return verdict("200 or 40001 from each", got, set(got) <= {200, "40001"})


with cluster("--memory-mib 256 --row-cache-mib 16") as c:
    sys.exit(asyncio.run(main(c)))
