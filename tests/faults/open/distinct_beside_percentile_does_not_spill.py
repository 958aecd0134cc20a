"""A percentile spills, and so does count(DISTINCT). One large group that has both must be answered too.
The control has a plain count."""

import asyncio
import os
import sys

from lib import ask, cluster, verdict

COUNTED = "i" if os.environ.get("CONTROL") == "1" else "DISTINCT i"
QUERY = f"""SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY i), count({COUNTED})
    FROM generate_series(1, 600000) i GROUP BY i > 0"""
EXPECTED = [["300000", "600000"]]


async def main():
    with cluster("--query-memory-mib 16 --threads 1", 6) as c:
        got = await ask(c, 1, QUERY, 120)
        return verdict(EXPECTED, got, got == EXPECTED)


sys.exit(asyncio.run(main()))
