"""`archive restore --restart-tokens` keeps the row ids of a table without a primary key, and leaves the new cluster's
clock behind them. When that clock gets there, inserts draw the same ids, and fail.

The old cluster's time is 25 s ahead of the date, as after two cold starts. With CONTROL=1 the restore has
`--highest-token 0` instead.
"""

import asyncio
import os
import sys
import tempfile

from cluster import cli
from lib import ask, cluster, connect, verdict

FLAGS, ROWS, SECOND = "--memory-mib 256 --row-cache-mib 16", 200_000, 1_000_000 << 12
TOKENS = "--highest-token=0" if os.environ.get("CONTROL") else "--restart-tokens"


async def main(archive: str) -> int:
    with cluster(FLAGS, 6) as c:
        old = await connect(c, 1)
        await old.q(f"SELECT leasegrid_clock(leasegrid_clock(0) + {25 * SECOND}); CREATE TABLE t (origin text)")
        for _ in range(ROWS // 2000):
            await old.q("INSERT INTO t SELECT 'old' FROM generate_series(1, 2000)")
        end = int(await old.one("SELECT leasegrid_clock(0)"))
        assert (said := cli("archive", "backup", archive, f"--url={c.url(1)}"))[0] == 0, said
    with cluster(FLAGS, 6) as c:
        assert (said := cli("archive", "restore", archive, f"--url={c.url(1)}", TOKENS))[0] == 0, said
        new = await connect(c, 1)
        await asyncio.sleep(max(0, (end - int(await new.one("SELECT leasegrid_clock(0)"))) / SECOND - 3))
        for _ in range(1000):
            if error := await ask(c, 1, "INSERT INTO t SELECT 'new' FROM generate_series(1, 2000)"):
                return verdict("inserts into a table without any key succeed", error, False)
            if int(await new.one("SELECT leasegrid_clock(0)")) > end:
                break
        got = await ask(c, 1, "SELECT count(*) FROM t WHERE origin = 'old'")
        return verdict(f"{ROWS} restored rows", got, got == [[str(ROWS)]])


with tempfile.TemporaryDirectory() as folder:
    sys.exit(asyncio.run(main(f"{folder}/archive")))
