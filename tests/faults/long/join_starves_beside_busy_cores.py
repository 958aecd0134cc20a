"""A cluster shares four cores with sixteen busy processes. A join of a few processor-seconds must still finish, within a limit
that its low share allows several times over, and no healthy holder may lose a lease. In the control nothing else runs."""

import asyncio
import os
import subprocess
import sys

from lib import Canaries, ask, cluster, verdict

LOOPS = 0 if os.environ.get("CONTROL") == "1" else 16
JOIN = """SET leasegrid.workers = 8;
    SELECT count(*) FROM t a JOIN t b ON a.g = b.g WHERE md5(a.k::text || b.k::text) < '1'"""


async def main():
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-4:])
    with cluster("--memory-mib 512 --row-cache-mib 8 --threads 1") as c:
        assert await ask(c, 1, "CREATE TABLE t AS SELECT k, k % 1000 AS g FROM generate_series(1, 40000) k", 120) == []
        assert await ask(c, 1, "CREATE TABLE leased (k int PRIMARY KEY)") == []
        expected = await ask(c, 1, JOIN, 120)
        canaries = await Canaries(c, "leased").start()
        # Until then new queries would start on the reserve, if the first join had stalled.
        await asyncio.sleep(10)
        loops = [subprocess.Popen(["sh", "-c", "while :; do :; done"]) for _ in range(LOOPS)]
        try:
            got = await ask(c, 1, JOIN, 150)
        finally:
            for loop in loops:
                loop.kill()
                loop.wait()
        ok = got == expected and not isinstance(got, str) and not canaries.lost
        return verdict(f"{expected}, and 0 leases lost", f"{got}, and {canaries.lost}", ok)


sys.exit(asyncio.run(main()))
