"""Three percentiles of one column over 600,000 rows must fit in a node of 512 MiB. The control asks for each by
itself."""

import asyncio
import os
import sys

from lib import ask, cluster, verdict

CALLS = [f"percentile_cont({share}) WITHIN GROUP (ORDER BY id)" for share in (0.25, 0.5, 0.75)]
LISTS = CALLS if os.environ.get("CONTROL") == "1" else [", ".join(CALLS)]


async def main():
    with cluster("--memory-mib 512 --threads 1", 6) as c:
        made = "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 600000)"
        assert await ask(c, 1, made, 120) == []
        got = []
        for calls in LISTS:
            rows = await ask(c, 1, f"SELECT {calls} FROM t")
            got += [rows] if isinstance(rows, str) else rows[0]
        expected = ["150000.75", "300000.5", "450000.25"]
        return verdict(expected, got, got == expected)


sys.exit(asyncio.run(main()))
