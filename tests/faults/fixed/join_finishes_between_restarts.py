"""A join finishes, with the right answer, though a node of its workers is killed in every try."""

import asyncio
import itertools
import sys

from lib import ask, cluster, verdict

JOIN = """SET leasegrid.workers = 8;
    SELECT count(*) FROM t a JOIN t b ON a.g = b.g WHERE md5(a.k::text || b.k::text) < '1'"""


async def restart_in_turn(c):
    """Only two nodes are ever away, so the rows can always be read."""
    for node in itertools.cycle([2, 3]):
        await asyncio.sleep(1)
        c.kill(node)
        c.start(node)


async def main():
    with cluster("--memory-mib 512 --row-cache-mib 8 --threads 1") as c:
        assert await ask(c, 1, "CREATE TABLE t AS SELECT k, k % 1000 AS g FROM generate_series(1, 120000) k", 120) == []
        expected = await ask(c, 1, JOIN, 200)
        faults = asyncio.create_task(restart_in_turn(c))
        got = await ask(c, 1, JOIN, 200)
        faults.cancel()
        return verdict(expected, got, got == expected and not isinstance(got, str))


sys.exit(asyncio.run(main()))
