"""At READ COMMITTED, a cursor reads parents FOR KEY SHARE while another connection updates a column outside the key.
The two do not conflict and nobody waits, so the cursor must give all rows. CONTROL=1 leaves the update out."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster


async def main(c):
    reader, writer = await connect(c, 1), await connect(c, 2)
    await writer.q("CREATE TABLE accounts (id int PRIMARY KEY, balance int)")
    await writer.q("CREATE TABLE entries (id int PRIMARY KEY, account int REFERENCES accounts)")
    await writer.q("INSERT INTO accounts VALUES (1, 0), (2, 0), (3, 0)")
    await reader.q("BEGIN; DECLARE c CURSOR FOR SELECT * FROM accounts ORDER BY id FOR KEY SHARE")
    rows = await reader.q("FETCH 1 FROM c")
    if not os.environ.get("CONTROL"):
        await writer.q("UPDATE accounts SET balance = 5 WHERE id = 3")
    try:
        got = [row[0] for row in rows + await reader.q("FETCH ALL FROM c")]
    except PgError as error:
        got = str(error)
    return verdict(expected := ["1", "2", "3"], got, got == expected)


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
