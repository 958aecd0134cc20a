"""A FOR KEY SHARE SKIP LOCKED cursor has given account 1 when its tablet moves in a drain. Later, two plain updates
transfer 10 from account 1 to 3. No key has changed, so the cursor must go on, with balances that add up. The
control moves nothing."""

import asyncio
import os
import sys

from cluster import cli
from lib import cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL") == "1"
OWNER = "SELECT owner FROM leasegrid.tablets WHERE table_name = 'accounts'"


async def main(c):
    reader, writer = await connect(c, 1), await connect(c, 2)
    await writer.q("CREATE TABLE accounts (id int PRIMARY KEY, balance int)")
    await writer.q("CREATE TABLE entries (id int PRIMARY KEY, account int REFERENCES accounts)")
    await writer.q("INSERT INTO accounts VALUES (1, 100), (2, 100), (3, 100)")
    await reader.q("BEGIN; DECLARE c CURSOR FOR SELECT balance FROM accounts ORDER BY id FOR KEY SHARE SKIP LOCKED")
    rows = await reader.q("FETCH 1 FROM c")
    if not CONTROL:
        owner = await writer.one(OWNER)
        assert (said := cli("drain", owner, "--no-wait", "--dir", c.dir(1)))[0] == 0, said
        async with asyncio.timeout(30):
            while await writer.one(OWNER) == owner:
                await asyncio.sleep(0.05)
    await writer.q("UPDATE accounts SET balance = 90 WHERE id = 1; UPDATE accounts SET balance = 110 WHERE id = 3")
    try:
        got = [int(row[0]) for row in rows + await reader.q("FETCH ALL FROM c")]
    except PgError as error:
        got = str(error)
    return verdict([100] * 3, got, got == [100] * 3)


with cluster("--memory-mib 256 --row-cache-mib 16", 7) as c:
    sys.exit(asyncio.run(main(c)))
