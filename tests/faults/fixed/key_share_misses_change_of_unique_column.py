"""A FOR KEY SHARE cursor must show the new value of a unique column that nothing refers to, as PostgreSQL does.
With CONTROL=1 it takes FOR SHARE."""

import asyncio
import os
import sys

from lib import connect, verdict
from shared import shared_cluster

LOCK = "FOR SHARE" if os.environ.get("CONTROL") else "FOR KEY SHARE"


async def main(c):
    reader, writer = await connect(c, 1), await connect(c, 2)
    await writer.q("CREATE TABLE accounts (id int PRIMARY KEY, code int UNIQUE)")
    await writer.q("CREATE TABLE entries (id int PRIMARY KEY, account int REFERENCES accounts)")
    await writer.q("INSERT INTO accounts VALUES (1, 1), (2, 2), (3, 3)")
    await reader.q(f"BEGIN; DECLARE c CURSOR FOR SELECT code FROM accounts ORDER BY id {LOCK}; FETCH c")
    await writer.q("UPDATE accounts SET code = 30 WHERE id = 3")
    got = [row[0] for row in await reader.q("FETCH ALL FROM c")]
    return verdict(expected := ["2", "30"], got, got == expected)


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
