"""A table of 0.3.0 is called `pg_locks`. After an upgrade that name means the system view."""

import asyncio
import os
import sys

import cluster as nodes
from lib import ask, cluster, verdict

OLD, NEW = os.environ["LEASEGRID_V3"], nodes.BIN


async def main() -> int:
    nodes.BIN = OLD
    with cluster("--row-cache-mib 16", nodes=6) as c:
        assert await ask(c, 1, "CREATE TABLE pg_locks AS SELECT generate_series(1, 100)") == []
        c.stop()
        nodes.BIN = NEW
        for i in c.members:
            c.start(i)
        assert not (problems := c.wait_healthy(60)), problems
        got = await ask(c, 1, "SELECT count(*) FROM pg_locks")
        return verdict("100 rows, or an error", got, isinstance(got, str) or got == [["100"]])


sys.exit(asyncio.run(main()))
