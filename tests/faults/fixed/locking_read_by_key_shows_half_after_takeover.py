"""A READ COMMITTED block has locked a checking account when its owner dies. Another transaction then closes the savings
account, and moves its balance there. The block locks the savings by key, with a LIMIT or through a cursor. It must
fail, or find 200 in all. The control has neither LIMIT nor cursor."""

import asyncio
import os
import sys

from lib import ask, cluster, connect, verdict
from pg import PgError

READS = [
    "SELECT balance FROM savings WHERE id IN (1, 2) LIMIT 1 FOR UPDATE",
    "SELECT balance FROM savings WHERE id IN (1, 2) ORDER BY id LIMIT 10 FOR SHARE",
    "DECLARE c CURSOR FOR SELECT balance FROM savings WHERE id = 1 FOR UPDATE; FETCH 1 c",
]
if os.environ.get("CONTROL") == "1":
    READS = ["SELECT balance FROM savings WHERE id IN (1, 2) FOR UPDATE"]


async def main(c):
    for table in "checking", "savings":
        await ask(c, 1, f"CREATE TABLE {table} (id int PRIMARY KEY, balance int)")
        await ask(c, 1, f"INSERT INTO {table} VALUES (1, 100)")
    owner = int((await ask(c, 1, "SELECT owner FROM leasegrid.tablets WHERE table_name = 'checking'"))[0][0])
    node = next(n for n in c.members if n != owner)
    readers, got = [await connect(c, node) for _ in READS], []
    firsts = [await reader.q("BEGIN; SELECT balance FROM checking WHERE id = 1 FOR SHARE") for reader in readers]
    c.kill(owner)
    await (await connect(c, node)).q("UPDATE checking SET balance = 200; DELETE FROM savings")
    for reader, first, read in zip(readers, firsts, READS, strict=True):
        try:
            got.append(sum(int(balance) for (balance,) in first + await reader.q(read)))
        except PgError as error:
            got.append(error.code)
        await reader.q("ROLLBACK")
    return verdict("200 or 40001 for each", got, set(got) <= {200, "40001"})


with cluster("--memory-mib 256 --row-cache-mib 16") as c:
    sys.exit(asyncio.run(main(c)))
