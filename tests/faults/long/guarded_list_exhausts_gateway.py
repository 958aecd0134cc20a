"""A subquery in a branch that stays guarded, here for its `LIMIT`, sends all its outer rows through the gateway, so eight
such queries at once run out of memory. The control has no limit."""

import asyncio
import os
import sys
import time

from lib import ask, cluster, verdict

MADE = """CREATE TABLE t (id int PRIMARY KEY, kind int, parent int);
INSERT INTO t SELECT g, g % 13, g % 300000 FROM generate_series(1, 1000000) g; ANALYZE"""
LIMIT = "" if os.environ.get("CONTROL") == "1" else "LIMIT 999999"
ASKED = f"SELECT count(*) FROM t WHERE kind = 1 OR id IN (SELECT parent FROM t WHERE kind + 1 > 2 {LIMIT})"


async def main():
    with cluster("--memory-mib 256 --threads 1", 6) as c:
        assert await ask(c, 1, MADE, 120) == []
        await asyncio.sleep(8)  # until the table's size is known
        began = time.monotonic()
        got = await asyncio.gather(*[ask(c, 1, ASKED, 60) for _ in range(8)])
        shown = [rows[:11] if isinstance(rows, str) else rows[0][0] for rows in got]
        return verdict("353846 each time", f"{shown} after {time.monotonic() - began:.1f} s", shown == ["353846"] * 8)


sys.exit(asyncio.run(main()))
