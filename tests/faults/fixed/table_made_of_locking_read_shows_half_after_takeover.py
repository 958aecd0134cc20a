"""A block has copied a checking account with FOR SHARE when its owner dies. Another transaction then closes the savings
account, and moves its balance there. The block copies the savings by CREATE TABLE AS .. FOR SHARE, and adds up its
copies. It must fail, or find 200. The control copies them by INSERT."""

import asyncio
import os
import sys

from lib import ask, cluster, connect, verdict
from pg import PgError

HOW = "(balance int); INSERT INTO rest" if os.environ.get("CONTROL") == "1" else "AS"
OWNER = "SELECT owner FROM leasegrid.tablets WHERE table_name = 'checking'"


async def main(c):
    for table in "checking", "savings":
        await ask(c, 1, f"CREATE TABLE {table} (id int PRIMARY KEY, balance int)")
        await ask(c, 1, f"INSERT INTO {table} VALUES (1, 100)")
    await ask(c, 1, "CREATE TABLE report (balance int)")
    owner = int((await ask(c, 1, OWNER))[0][0])
    node = next(n for n in c.members if n != owner)
    reader = await connect(c, node)
    await reader.q("BEGIN; INSERT INTO report SELECT balance FROM checking WHERE id = 1 FOR SHARE")
    c.kill(owner)
    await (await connect(c, node)).q("UPDATE checking SET balance = 200; DELETE FROM savings")
    try:
        await reader.q(f"CREATE TEMPORARY TABLE rest {HOW} SELECT balance FROM savings FOR SHARE")
        got = await reader.one("SELECT sum(balance) FROM (TABLE report UNION ALL TABLE rest) copies")
    except PgError as error:
        got = error.code
    return verdict("200 or 40001", got, got in ("200", "40001"))


with cluster("--memory-mib 256 --row-cache-mib 16") as c:
    sys.exit(asyncio.run(main(c)))
