"""Another program fills three of eight disks while no tablet has rows to flush. Every load then fails with 53100, since
no segment can be stored. `status` says that all data is writable, and names no disk.

With CONTROL=1 only two disks are filled. With INODES=1 they run out of inodes instead. It needs root.
"""

import asyncio
import os
import subprocess
import sys

from disks import OnDisks, small_disks
from lib import ask, verdict

FULL = [7, 8] if os.environ.get("CONTROL") else [6, 7, 8]
LOAD = "SET statement_timeout = '10s'; CREATE TABLE t AS SELECT generate_series(1, 50000) AS id; DROP TABLE t"


async def main(c: OnDisks) -> int:
    assert await ask(c, 1, "CREATE TABLE small (id int); INSERT INTO small VALUES (1)") == []
    await asyncio.sleep(14)  # Until all is flushed, since a flush that fails does show.
    for i in FULL:
        if os.environ.get("INODES"):
            disk = os.statvfs(c.disk(i))
            subprocess.run(["mount", "-o", f"remount,nr_inodes={disk.f_files - disk.f_ffree}", c.disk(i)], check=True)
        else:
            c.fill(i)
    for _ in range(7):
        await asyncio.sleep(3)
        answer, status = await ask(c, 1, LOAD), c.status(1)
        if is_true := answer == [] or "disk" in str(status["problems"]):
            break
    got = f"{answer!s:.85}; healthy: {status['healthy']}; {status['problems']}; notes: {status.get('notes')}"
    return verdict("within 20 s the load succeeds, or `status` blames the disks", got, is_true)


with small_disks("tmpfs", 120, FULL) as nodes:
    sys.exit(asyncio.run(main(nodes)))
