"""A cursor walks a referenced table FOR KEY SHARE, 500 rows at a time. 0.4.0 and PostgreSQL give every row. Now DECLARE
keeps the whole result in memory, and fails with 53200. CONTROL=1 walks it FOR SHARE."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

LOCK = "SHARE" if os.environ.get("CONTROL") == "1" else "KEY SHARE"
ROWS = 40_000


async def main(c):
    conn = await connect(c, 1)
    await conn.q("CREATE TABLE docs (id int PRIMARY KEY, body text); CREATE TABLE notes (doc int REFERENCES docs)")
    await conn.q(f"INSERT INTO docs SELECT g, md5(g::text) FROM generate_series(1, {ROWS}) g")
    got = 0
    try:
        # Wide results stand in for a larger table.
        await conn.q(f"BEGIN; DECLARE c CURSOR FOR SELECT id, repeat(body, 250) FROM docs ORDER BY id FOR {LOCK}")
        for _ in range(ROWS // 500):
            got += len(await conn.q("FETCH 500 FROM c"))
    except PgError as error:
        got = str(error)
    return verdict(ROWS, got, got == ROWS)


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
