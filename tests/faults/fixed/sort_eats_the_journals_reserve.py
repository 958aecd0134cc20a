"""A sort spills more than the disks hold. It must fail before it takes the tenth that is kept for the journals.

The control groups the same rows. (Needs root.)"""

import asyncio
import os
import shutil
import sys

from disks import small_disks
from lib import ask, verdict

ROWS = "(SELECT repeat(md5(g::text), 10) v FROM generate_series(1, 1000000) g) r"
QUERY = (
    f"SELECT v, count(*) FROM {ROWS} GROUP BY v" if os.environ.get("CONTROL") else f"SELECT v FROM {ROWS} ORDER BY v"
)


async def test(c):
    query, least = asyncio.create_task(ask(c, 1, f"{QUERY} OFFSET 999999", 120)), 150
    while not query.done():
        least = min(least, *(shutil.disk_usage(c.dir(i)).free >> 20 for i in c.members))
        await asyncio.sleep(0.0005)
    answer = str(query.result())[:250]
    return verdict(
        "53100, with at least half of 15 MiB free", f"{answer}, {least} MiB", least >= 7 and "53100" in answer
    )


with small_disks("tmpfs", 150, range(1, 9), "--query-memory-mib 32") as c:
    sys.exit(asyncio.run(test(c)))
