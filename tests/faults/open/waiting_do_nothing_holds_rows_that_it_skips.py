"""A transaction adds tag 9. Another inserts tags 1 and 9 with ON CONFLICT DO NOTHING, and waits for it. Tag 1 is there
already, and the first now counts a use of it. Both must commit, as in PostgreSQL. The control names only tag 9."""

import asyncio
import os
import sys

from lib import ask, connect, verdict
from pg import PgError
from shared import shared_cluster

TAGS = "(9)" if os.environ.get("CONTROL") == "1" else "(1), (9)"


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        a = await connect(c, 1)
        await a.q("CREATE TABLE tags (id int PRIMARY KEY, uses int DEFAULT 0); INSERT INTO tags VALUES (1)")
        await a.q("BEGIN; INSERT INTO tags VALUES (9)")
        other = asyncio.create_task(ask(c, 2, f"BEGIN; INSERT INTO tags VALUES {TAGS} ON CONFLICT DO NOTHING; COMMIT"))
        while not other.done() and not await a.q("SELECT FROM leasegrid.leases WHERE NOT granted"):
            await asyncio.sleep(0.05)
        try:
            first = await a.q("UPDATE tags SET uses = uses + 1 WHERE id = 1; COMMIT")
        except PgError as error:
            first = error.code
        got = [first, await other]
        return verdict("no error", got, got == [[], []])


sys.exit(asyncio.run(main()))
