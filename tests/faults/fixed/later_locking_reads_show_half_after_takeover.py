"""Several blocks have locked a checking account when its owner dies. Another transaction then moves 10 from there to
savings. Each block must fail, or show balances that add up to 200, however it goes on to lock the savings."""

import asyncio
import sys

from lib import ask, cluster, connect, verdict
from pg import PgError

OWNER = "SELECT owner FROM leasegrid.tablets WHERE table_name = '{}'"
READS = [
    "SELECT balance FROM savings WHERE id = 1 FOR SHARE",
    "SELECT balance FROM savings LIMIT 1 FOR UPDATE SKIP LOCKED",
    "UPDATE savings SET balance = balance WHERE id = 1 RETURNING balance",
    "FETCH c",
]


async def total(reader, first, read):
    try:
        return first + int(await reader.one(read))
    except PgError as error:
        return error.code
    finally:
        await reader.q("ROLLBACK")


async def main(c):
    for table in "checking", "savings":
        await ask(c, 1, f"CREATE TABLE {table} (id int PRIMARY KEY, balance int)")
        await ask(c, 1, f"INSERT INTO {table} VALUES (1, 100)")
    owner = int((await ask(c, 1, OWNER.format("checking")))[0][0])
    node, blocks = next(n for n in c.members if n != owner), []
    for read in READS:
        reader = await connect(c, node)
        await reader.q("BEGIN; DECLARE c CURSOR FOR SELECT balance FROM savings FOR SHARE")
        blocks.append((reader, int(await reader.one("SELECT balance FROM checking WHERE id = 1 FOR SHARE")), read))
    c.kill(owner)
    await (await connect(c, node)).q("UPDATE checking SET balance = 90; UPDATE savings SET balance = 110")
    got = [await total(*block) for block in blocks]
    return verdict("200 or 40001 from each", got, set(got) <= {200, "40001"})


with cluster("--memory-mib 256 --row-cache-mib 16") as c:
    sys.exit(asyncio.run(main(c)))
