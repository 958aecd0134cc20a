"""An EXISTS that repeats a key of grouping sets has the opposite of PostgreSQL's answer. In the control it has OFFSET 0,
and PostgreSQL then gives what Leasegrid does."""

import asyncio
import os
import sys

from lib import ask, cluster, verdict

FENCE, POSTGRES = ("OFFSET 0", "fftt") if os.environ.get("CONTROL") else ("", "ttff")


async def main(c):
    await ask(
        c,
        1,
        """CREATE TABLE s (id int PRIMARY KEY); INSERT INTO s SELECT generate_series(1, 300);
        CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1), (2)""",
    )
    rows = await ask(
        c,
        1,
        f"""SELECT k + 1, k, EXISTS (SELECT FROM s WHERE s.id = k + 1 {FENCE})
        FROM t GROUP BY GROUPING SETS ((k + 1), (k)) ORDER BY 1, 2""",
    )
    got = rows if isinstance(rows, str) else "".join(row[2] for row in rows)
    return verdict(POSTGRES, got, got == POSTGRES)


with cluster("--memory-mib 256 --row-cache-mib 16") as c:
    sys.exit(asyncio.run(main(c)))
