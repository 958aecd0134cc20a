"""`count(DISTINCT ..)` beside a short list without `DISTINCT` keeps all its input in memory, and fails with `53200`.
The control asks for each by itself."""

import asyncio
import os
import sys

from lib import ask, cluster, verdict

CALLS = "count(DISTINCT s)", "cardinality(array_agg(k) FILTER (WHERE g <= 10))"


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16 --threads 1", 6) as c:
        rows = "SELECT md5(g::text) || repeat('x', 200) AS s, g % 10 AS k, g FROM generate_series(1, 600000) g"
        assert await ask(c, 1, f"CREATE TABLE t AS {rows}", 200) == []
        apart = "SELECT " + ", ".join(f"(SELECT {call} FROM t)" for call in CALLS)
        got = await ask(c, 1, apart if os.environ.get("CONTROL") == "1" else f"SELECT {', '.join(CALLS)} FROM t", 200)
        return verdict([["600000", "10"]], got, got == [["600000", "10"]])


sys.exit(asyncio.run(main()))
