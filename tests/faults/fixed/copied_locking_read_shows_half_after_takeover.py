"""Blocks have copied a checking account with FOR SHARE when its owner dies. Another transaction then closes the savings
account, and moves its balance there. Each block copies the savings in the same way, and adds up its copies. It must
fail, or find 200. In the control it names the savings by their primary key."""

import asyncio
import os
import sys

from lib import ask, cluster, connect, verdict
from pg import PgError

WHERE = "WHERE id = 1" if os.environ.get("CONTROL") == "1" else ""
OWNER = "SELECT owner FROM leasegrid.tablets WHERE table_name = 'checking'"
COPIES = [
    f"INSERT INTO report SELECT balance FROM savings {WHERE} FOR SHARE",
    f"WITH old AS (DELETE FROM savings {WHERE} RETURNING balance) INSERT INTO report TABLE old",
]


async def main(c):
    for table in "checking", "savings":
        await ask(c, 1, f"CREATE TABLE {table} (id int PRIMARY KEY, balance int)")
        await ask(c, 1, f"INSERT INTO {table} VALUES (1, 100)")
    await ask(c, 1, "CREATE TABLE report (balance int)")
    owner = int((await ask(c, 1, OWNER))[0][0])
    node, got = next(n for n in c.members if n != owner), []
    readers = [await connect(c, node) for _ in COPIES]
    for reader in readers:
        await reader.q("BEGIN; INSERT INTO report SELECT balance FROM checking WHERE id = 1 FOR SHARE")
    c.kill(owner)
    await (await connect(c, node)).q("UPDATE checking SET balance = 200; DELETE FROM savings")
    for reader, copy in zip(readers, COPIES, strict=True):
        try:
            got.append(await reader.one(f"{copy}; SELECT sum(balance) FROM report"))
        except PgError as error:
            got.append(error.code)
        await reader.q("ROLLBACK")
    return verdict("200 or 40001 from each", got, set(got) <= {"200", "40001"})


with cluster("--memory-mib 256 --row-cache-mib 16") as c:
    sys.exit(asyncio.run(main(c)))
