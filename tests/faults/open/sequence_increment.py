"""After ALTER SEQUENCE .. INCREMENT BY n has committed, the next value is still one OLD step after the last one.
PostgreSQL gives last + n. Clients that treat each value as the end of a block of n ids (Hibernate's pooled
optimizer, for which INCREMENT BY 50 is set on a serial column's sequence) then reuse ids that were given out
already. For the same reason a sequence ends one value early at the largest bigint."""

import asyncio
import os
import sys

from lib import ask, cluster, verdict

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        bad = 0

        async def case(setup, expected):
            nonlocal bad
            await ask(c, 1, "DROP SEQUENCE IF EXISTS s")
            for sql in setup:
                assert isinstance(got := await ask(c, 1, sql), list), got
            got = await ask(c, 1, "SELECT nextval('s')")
            print("; ".join(setup))
            bad += verdict(expected, got, got == [[str(expected)]])

        alter = "ALTER SEQUENCE s INCREMENT BY 50"
        used = "SELECT nextval('s') FROM generate_series(1, 100)"
        if CONTROL:
            await case(["CREATE SEQUENCE s", alter, "SELECT setval('s', 100)"], 150)
        else:
            await case(["CREATE SEQUENCE s", used, alter], 150)
            await case(["CREATE SEQUENCE s", "SELECT setval('s', 100)", alter], 150)
            await case(["CREATE SEQUENCE s INCREMENT 50", "SELECT nextval('s')", "ALTER SEQUENCE s INCREMENT 1"], 2)
            await case(["CREATE SEQUENCE s START 9223372036854775807"], 9223372036854775807)
        return int(bad > 0)


sys.exit(asyncio.run(main()))
