"""A FOR KEY SHARE cursor must show what a holder of FOR UPDATE wrote before it reached that row."""

import asyncio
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
    await writer.q("SELECT * FROM accounts WHERE id = 3 FOR UPDATE; UPDATE accounts SET balance = 5 WHERE id = 3")
    try:
        got = [row[1] for row in rows + await reader.q("FETCH ALL FROM c")]
    except PgError as error:
        got = str(error)
    return verdict(expected := ["0", "0", "5"], got, got == expected)


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
