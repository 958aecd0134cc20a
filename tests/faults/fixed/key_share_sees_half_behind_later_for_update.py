"""A transfer updates two accounts, and then reads one back FOR UPDATE. An older FOR KEY SHARE cursor must show balances
that add up to 200, as in PostgreSQL. The control reads it back without that clause."""

import asyncio
import os
import sys

from lib import connect, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def main(c):
    reader, writer = await connect(c, 1), await connect(c, 2)
    await writer.q(
        "CREATE TABLE accounts (id int PRIMARY KEY, balance int); CREATE TABLE cards (account int REFERENCES accounts)"
    )
    await writer.q("INSERT INTO accounts VALUES (1, 100), (2, 100)")
    await reader.q("BEGIN; DECLARE c CURSOR FOR SELECT balance FROM accounts ORDER BY id FOR KEY SHARE")
    await writer.q(
        "BEGIN; UPDATE accounts SET balance = 90 WHERE id = 1; UPDATE accounts SET balance = 110 WHERE id = 2"
    )
    await writer.q(f"SELECT balance FROM accounts WHERE id = 1 {'' if CONTROL else 'FOR UPDATE'}; COMMIT")
    got = [int(balance) for (balance,) in await reader.q("FETCH ALL c")]
    return verdict("a sum of 200", got, sum(got) == 200)


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
