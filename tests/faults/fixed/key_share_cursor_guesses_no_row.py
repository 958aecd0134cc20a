"""While a FOR KEY SHARE cursor is open, more rows are deleted than their owner remembers. The cursor must still show all
of a plain transfer or none, or else fail with 40001."""

import asyncio
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster


async def main(c):
    reader, writer = await connect(c, 1), await connect(c, 2)
    await writer.q("CREATE TABLE accounts (id int PRIMARY KEY, balance int)")
    await writer.q("CREATE TABLE entries (id int PRIMARY KEY, account int REFERENCES accounts)")
    await writer.q("INSERT INTO accounts SELECT generate_series(1, 10000), 100")
    await reader.q("BEGIN; DECLARE c CURSOR FOR SELECT balance FROM accounts WHERE id < 3 ORDER BY id FOR KEY SHARE")
    first = await reader.one("FETCH c")
    await writer.q("DELETE FROM accounts WHERE id > 2")
    await writer.q("UPDATE accounts SET balance = 70 + 20 * id")
    try:
        got = int(first) + int(await reader.one("FETCH c"))
    except PgError as error:
        got = error.code
    await reader.q("ROLLBACK")
    return verdict("200, or 40001", got, got in (200, "40001"))


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
