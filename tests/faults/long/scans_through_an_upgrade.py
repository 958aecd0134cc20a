"""Scans by a column's range agree at each step from 0.6.0 ($LEASEGRID_V6), also after a node has gone back, and over files with
and without bounds. Shrunk limits have the parts dealt once that is allowed."""

import asyncio
import os
import sys

os.environ["LEASEGRID_TEST_SHRINK"] = "1"

import cluster as nodes  # noqa: E402
from lib import ask, cluster, verdict  # noqa: E402

NEW, OLD = nodes.BIN, os.environ["LEASEGRID_V6"]
nodes.BIN = OLD
BATCH = 20_000
RANGES = (-1, 10**9), (19_990, 20_010), (60_100, 60_200), (-1, -1)


async def restart(c, program, ids):
    nodes.BIN = program
    for node in ids:
        c.kill(node)
        c.start(node)
        await asyncio.sleep(1)
        assert not (problems := c.wait_healthy(90)), problems


async def write_and_check(c, table, step):
    """Adds rows in segments, and moves some old ones out of their files' bounds."""
    first, last = len(table) + 1, len(table) + BATCH
    for sql in [
        f"INSERT INTO t SELECT g, g, repeat(md5(g::text), 8) FROM generate_series({first}, {last}) g",
        f"UPDATE t SET v = -1 WHERE id IN (SELECT generate_series({first % 97}, {last}, 97))",
    ]:
        assert (got := await ask(c, 1, sql, 120)) == [], (step, got)
    table.update({id: id for id in range(first, last + 1)})
    table.update({id: -1 for id in range(first % 97, last + 1, 97) if id})
    await asyncio.sleep(12)
    wrong = []
    for least, most in RANGES:
        ids = [id for id, v in table.items() if least <= v <= most]
        for node in 1, 6:
            got = await ask(c, node, f"SELECT count(*), coalesce(sum(id), 0) FROM t WHERE v BETWEEN {least} AND {most}")
            wrong += [] if got == [[str(len(ids)), str(sum(ids))]] else [(step, node, least, most, got)]
    return wrong


async def main(c):
    assert await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY, v int, note text)") == []
    table = {}
    await restart(c, NEW, (1, 2, 3))
    wrong = await write_and_check(c, table, "half upgraded")
    await restart(c, OLD, (1, 2, 3))
    wrong += await write_and_check(c, table, "gone back")
    await restart(c, NEW, c.members)
    assert (said := nodes.cli("finalize", "--dir", c.dir(1)))[0] == 0, said
    wrong += await write_and_check(c, table, "finalized")
    await restart(c, NEW, (1, 2))
    wrong += await write_and_check(c, table, "restarted")
    return verdict("no wrong answer", wrong, not wrong)


with cluster("--segment-kib 256 --split-kib 4096 --memory-mib 512 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
