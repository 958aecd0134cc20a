"""ALTER SEQUENCE .. RESTART is meant to make other callers wait until its transaction ends. A session that has
cached values (CACHE n) does not wait: it goes on giving out the old ones, which the restarted sequence then gives
again."""

import asyncio
import os
import sys

from lib import cluster, connect, verdict

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        a, b = await connect(c, 1), await connect(c, 2)
        await a.q(f"CREATE SEQUENCE s CACHE {1 if CONTROL else 10}")
        assert await b.one("SELECT nextval('s')") == "1"
        await a.q("BEGIN; ALTER SEQUENCE s RESTART WITH 2")
        during = asyncio.create_task(b.one("SELECT nextval('s')"))
        await asyncio.sleep(1)
        waited = not during.done()
        await a.q("COMMIT")
        values = [await during, await a.one("SELECT nextval('s')")]
        return verdict(
            "it waits, and two different values (PostgreSQL: 2 and 12)",
            f"waited: {waited}, {values}",
            waited and values[0] != values[1],
        )


sys.exit(asyncio.run(main()))
