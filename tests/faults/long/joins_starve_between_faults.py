"""A long join finishes while one node after another restarts, and never two at once. In the control no node restarts."""

import asyncio
import itertools
import os
import sys
import time

from lib import ask, cluster, verdict

CONTROL = os.environ.get("CONTROL") == "1"
JOIN = """SET leasegrid.workers = 8;
    SELECT count(*) FROM t a JOIN t b ON a.g = b.g WHERE md5(a.k::text || b.k::text) < '1'"""


async def restart_in_turn(c, every):
    for node in itertools.cycle(c.members[1:]):
        await asyncio.sleep(every)
        if not CONTROL:
            c.kill(node)
            c.start(node)


async def main():
    with cluster("--memory-mib 512 --row-cache-mib 8 --threads 1") as c:
        assert await ask(c, 1, "CREATE TABLE t (k int PRIMARY KEY, g int)") == []
        rows = took = 0
        while took < 4:
            more = f"INSERT INTO t SELECT k, k % 1000 FROM generate_series({rows}, {rows + 39999}) k"
            assert await ask(c, 1, more, 60) == []
            rows, began = rows + 40000, time.monotonic()
            expected, took = await ask(c, 1, JOIN, 120), time.monotonic() - began
        print(f"undisturbed, the join of {rows} rows takes {took:.1f} s")
        faults = asyncio.create_task(restart_in_turn(c, took / 2))
        got = await ask(c, 1, JOIN, 6 * took)
        faults.cancel()
        return verdict(expected, got, got == expected)


sys.exit(asyncio.run(main()))
