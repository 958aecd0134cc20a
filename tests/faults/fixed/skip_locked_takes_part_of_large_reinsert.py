"""A SKIP LOCKED cursor is open over 1,100 shares. One transaction replaces them all, by a DELETE and an INSERT. The
cursor must pass over them all, as in PostgreSQL, or at least not show only a part of that transaction. The control has
1,000 shares."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

ROWS = 1000 if os.environ.get("CONTROL") == "1" else 1100
FILL = f"INSERT INTO shares SELECT generate_series(1, {ROWS})"


async def main(c):
    reader, writer = await connect(c, 1), await connect(c, 2)
    await writer.q("CREATE TABLE shares (id int PRIMARY KEY, note text)")
    await writer.q(f"{FILL}, 'old'")
    await reader.q("BEGIN; DECLARE c CURSOR FOR SELECT * FROM shares ORDER BY id FOR UPDATE SKIP LOCKED")
    await writer.q(f"DELETE FROM shares; {FILL}, 'new'")
    try:
        got = len(await reader.q("FETCH ALL c"))
    except PgError as error:
        got = error.code
    return verdict(f"no rows, all {ROWS}, or 40001", got, got in (0, ROWS, "40001"))


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
