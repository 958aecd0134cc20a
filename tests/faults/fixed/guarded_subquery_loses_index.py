"""`id BETWEEN 5 AND (subquery)` and `id = 7 OR id = (subquery)` must look up their keys, even if the subquery could
fail. The control says the same with the subquery first."""

import asyncio
import os
import sys
import time

from lib import connect, verdict
from shared import shared_cluster

LAST = "(SELECT v::int FROM settings WHERE k = 'last')"
TESTS = [f"id BETWEEN 5 AND {LAST}", f"id = 7 OR id = {LAST}"]
if os.environ.get("CONTROL") == "1":
    TESTS = [f"id <= {LAST} AND id >= 5", f"id = {LAST} OR id = 7"]


async def main():
    with shared_cluster("--memory-mib 512 --threads 1", 6) as c:
        conn, scans = await connect(c, 1), []
        await conn.q("CREATE TABLE t (id int PRIMARY KEY, n int); CREATE TABLE settings (k text PRIMARY KEY, v text)")
        await conn.q("INSERT INTO settings VALUES ('last', '15'); INSERT INTO t SELECT generate_series(1, 500000)")
        for test in TESTS:
            plan = str(await conn.q(f"EXPLAIN SELECT * FROM t WHERE {test}"))
            await conn.q(f"SELECT * FROM t WHERE {test}")
            start = time.monotonic()
            await conn.q(f"SELECT * FROM t WHERE {test}")
            print(f"{time.monotonic() - start:.3f} s for {test}")
            scans += [test] * ("Lookup on t" not in plan)
        return verdict("lookups", f"scans for {scans}" if scans else "lookups", not scans)


sys.exit(asyncio.run(main()))
