"""0.1.0 ($LEASEGRID_OLD) stores a view and a default with `~a - 1`. The cluster goes by way of 0.2.0 ($LEASEGRID_V2), which
saves the catalog, to this release. Both must mean what they did. With CONTROL=1 it skips 0.2.0."""

import asyncio
import os
import sys

import cluster as nodes
from lib import ask, cluster, verdict

NEW, nodes.BIN = nodes.BIN, os.environ["LEASEGRID_OLD"]
SETUP = (
    "CREATE TABLE t (a int PRIMARY KEY, mask int DEFAULT (~5 - 1))",
    "INSERT INTO t (a) VALUES (5)",
    "CREATE VIEW v AS SELECT ~a - 1 AS n FROM t",
)


async def answers(c):
    got = [await ask(c, 1, "SELECT * FROM v"), await ask(c, 1, "INSERT INTO t (a) VALUES (6) RETURNING mask")]
    await ask(c, 1, "DELETE FROM t WHERE a = 6")
    return got


async def move_to(c, program):
    await asyncio.sleep(1)
    c.stop()
    nodes.BIN = program
    for node in c.members:
        c.start(node)
    assert not (problems := c.wait_healthy(60)), problems


async def main(c):
    for sql in SETUP:
        assert (said := await ask(c, 1, sql)) == [], said
    before = await answers(c)
    if not os.environ.get("CONTROL"):
        await move_to(c, os.environ["LEASEGRID_V2"])
        assert await ask(c, 1, "CREATE TABLE other (id int PRIMARY KEY)") == []
    await move_to(c, NEW)
    return verdict(before, got := await answers(c), got == before)


with cluster("--threads 1", 6) as c:
    sys.exit(asyncio.run(main(c)))
