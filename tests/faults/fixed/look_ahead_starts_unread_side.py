"""When a side's last row meets the LIMIT, the next side of UNION ALL does not start, and so cannot fail a statement
that is still at work. The control's side cannot fail."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

DIVISOR = "id" if os.environ.get("CONTROL") == "1" else "id - id"
QUERY = f"""SET leasegrid.workers = 4; SELECT count(DISTINCT md5((id + g)::text))
    FROM (SELECT 7 AS id UNION ALL SELECT id FROM t WHERE 1 / ({DIVISOR}) = 1 LIMIT 1) u, generate_series(1, 90000) g"""


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        made = "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 60000)"
        assert await ask(c, 1, made) == []
        got = [await ask(c, 1, QUERY) for _ in range(20)]
        return verdict("90000, as in PostgreSQL 18", got, all(own == [["90000"]] for own in got))


sys.exit(asyncio.run(main()))
