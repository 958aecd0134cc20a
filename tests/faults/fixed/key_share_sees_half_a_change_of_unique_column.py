"""A FOR KEY SHARE cursor has given account 1. One transaction then passes that account's unique email, and 10 of its
balance, to account 2. The cursor must not show the email twice, or a sum that never was. In PostgreSQL the writer
waits. In the control the email is not unique."""

import asyncio
import os
import sys

from lib import connect, verdict
from shared import shared_cluster

UNIQUE = "" if os.environ.get("CONTROL") == "1" else "UNIQUE"
CHANGE = """UPDATE accounts SET email = 'old', balance = 90 WHERE id = 1;
    UPDATE accounts SET email = 'a', balance = 110 WHERE id = 2"""


async def main(c):
    reader, writer = await connect(c, 1), await connect(c, 2)
    await writer.q(f"CREATE TABLE accounts (id int PRIMARY KEY, email text {UNIQUE}, balance int)")
    await writer.q("CREATE TABLE entries (id int PRIMARY KEY, account int REFERENCES accounts)")
    await writer.q("INSERT INTO accounts VALUES (1, 'a', 100), (2, 'b', 100)")
    await reader.q("BEGIN; DECLARE c CURSOR FOR SELECT email, balance FROM accounts ORDER BY id FOR KEY SHARE")
    got = await reader.q("FETCH 1 FROM c")
    change = asyncio.create_task(writer.q(CHANGE))
    await asyncio.wait([change], timeout=3)
    async with asyncio.timeout(20):
        got += await reader.q("FETCH ALL FROM c; COMMIT")
        await change
    return verdict(expected := [["a", "100"], ["b", "100"]], got, got == expected)


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
