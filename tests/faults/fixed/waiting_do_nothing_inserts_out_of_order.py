"""A DO NOTHING waits at its first row, for a transaction that then deletes two of its later ones. It must go on in the
order written, as in PostgreSQL, so the first of two rows with one name wins. But the second wins, and RETURNING is out
of order. In the control those rows are deleted before it starts."""

import asyncio
import os
import sys

from lib import connect, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
DELETE = "DELETE FROM tags WHERE id IN (2, 4)"
INSERT = "INSERT INTO tags VALUES (1, 'a'), (2, 'x'), (3, 'x'), (4, 'y'), (5, 'z') ON CONFLICT DO NOTHING RETURNING id"


async def main(c):
    writer, inserter = await connect(c, 1), await connect(c, 2)
    await writer.q("CREATE TABLE tags (id int PRIMARY KEY, name text UNIQUE)")
    await writer.q("INSERT INTO tags VALUES (2, 'b'), (4, 'd')")
    await writer.q(f"BEGIN; INSERT INTO tags VALUES (1, 'a'); {DELETE if CONTROL else ''}")
    waiter = asyncio.create_task(inserter.q(INSERT))
    await asyncio.sleep(1)
    await writer.q(f"{DELETE}; COMMIT")
    got = [int(key) for (key,) in await waiter]
    return verdict([2, 4, 5], got, got == [2, 4, 5])


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(asyncio.wait_for(main(c), 60)))
