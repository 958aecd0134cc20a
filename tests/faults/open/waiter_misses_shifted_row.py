"""At READ COMMITTED, a waiter is meant to start again if a row's key has changed under it. It notices that only if
the old key is now empty, or has other values in the tested columns. When a transaction shifts keys and fills the
freed one (inserting at the front of a numbered list), a waiting UPDATE or DELETE silently leaves out a row that
matched its WHERE all along, and acts on a row that was inserted after its snapshot instead."""

import asyncio
import os
import sys

from lib import cluster, connect, verdict

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        a, b, bad = await connect(c, 1), await connect(c, 2), 0
        for waiter, check in [
            (
                "UPDATE steps SET done = true WHERE owner = 'ann'",
                "SELECT name FROM steps WHERE NOT done AND name <> 'new'",
            ),
            ("DELETE FROM steps WHERE owner = 'ann'", "SELECT name FROM steps WHERE name <> 'new'"),
        ]:
            await a.q("DROP TABLE IF EXISTS steps")
            await a.q("CREATE TABLE steps (pos int PRIMARY KEY, owner text, name text, done bool DEFAULT false)")
            await a.q("INSERT INTO steps VALUES (1, 'ann', 'pack'), (2, 'ann', 'load'), (3, 'ann', 'ship')")
            await a.q("BEGIN")
            for pos in 3, 2, 1:
                await a.q(f"UPDATE steps SET pos = pos + 1 WHERE pos = {pos}")
            if not CONTROL:
                await a.q("INSERT INTO steps VALUES (1, 'ann', 'new')")
            waiting = asyncio.create_task(b.q(waiter))
            await asyncio.sleep(1)
            assert not waiting.done()
            await a.q("COMMIT")
            await waiting
            print(waiter, "->", b.tag)
            got = await a.q(check)
            bad += verdict(
                "none of the three rows that matched before and after is left out, as in PostgreSQL", got, got == []
            )
        return int(bad > 0)


sys.exit(asyncio.run(main()))
