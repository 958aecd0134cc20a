"""A released version keeps only a sequence's next value. If its step was raised there, and is lowered again after the
upgrade, the sequence went back by the larger step, and gave values a second time."""

import asyncio
import os
import sys

import cluster as nodes
from lib import ask, cluster, verdict

NEW, CONTROL = nodes.BIN, os.environ.get("CONTROL") == "1"


async def main():
    nodes.BIN = os.environ["LEASEGRID_OLD"]
    with cluster("--row-cache-mib 16 --threads 1", 6) as c:
        given = await ask(c, 1, "CREATE SEQUENCE s; SELECT max(nextval('s')) FROM generate_series(1, 1000)")
        assert given == [["1000"]], given
        assert await ask(c, 1, f"ALTER SEQUENCE s INCREMENT {1 if CONTROL else 50}") == []
        c.stop()
        nodes.BIN = NEW
        for i in c.members:
            c.start(i)
        assert not (problems := c.wait_healthy(60)), problems
        got = await ask(c, 1, "ALTER SEQUENCE s INCREMENT 1; SELECT nextval('s') > 1000")
        return verdict("a value above the 1000 that were given", got, got == [["t"]])


sys.exit(asyncio.run(main()))
