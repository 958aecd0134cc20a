"""`feed --once` must end though more than a page is written while each of its pages is read."""

import asyncio
import json
import subprocess
import sys

from cluster import BIN
from lib import cluster, connect, verdict

WRITE = "INSERT INTO t SELECT repeat('x', 1200) FROM generate_series(1, 1000)"


async def main(c):
    db, pages, rows = await connect(c, 1), 0, 0
    await db.q("CREATE TABLE t (body text) WITH (keep_changes = '1 hour')")
    cursor = json.loads((await db.one("SELECT leasegrid_feed('t')")).split("\n")[-1])["cursor"]
    for _ in range(3):
        await db.q(WRITE)
    command = [BIN, "feed", "--once", "--cursor", cursor, "--url", c.url(1)]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as feed:
        for line in map(json.loads, feed.stdout):
            rows += "op" in line
            if "cursor" in line:
                await db.q(WRITE)
                await db.q(WRITE)
                if (pages := pages + 1) == 10:
                    feed.kill()
                    break
    return verdict("an end, after the first 3000 rows", (feed.returncode, rows), not feed.returncode and rows >= 3000)


with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
