"""A table is filled until inserts fail with 53100, and every row is then deleted. The space must come back, and the table
must take rows again.

The control empties the table with TRUNCATE. (Needs root, for small tmpfs disks in a private mount namespace.)"""

import asyncio
import os
import shutil
import subprocess
import sys
import tempfile
import time

from cluster import Cluster
from lib import PORT, ask, verdict

if not os.environ.get("IN_OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], dict(os.environ, IN_OWN_MOUNTS="1"))

NOISE = " || ".join(f"sha256((g::text || '{n}')::bytea)" for n in range(60))


class SmallDisks(Cluster):
    def dir(self, i):
        disk = f"{self.root}/disk-{i}"
        if not os.path.exists(disk):
            os.mkdir(disk)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=120m", "none", disk], check=True)
        return f"{disk}/node"


def insert(first):
    return f"INSERT INTO t SELECT g, {NOISE} FROM generate_series({first}, {first + 999}) g"


async def test(c):
    assert not (problems := c.wait_healthy(60)), problems
    assert await ask(c, 1, "CREATE TABLE t (k int PRIMARY KEY, v bytea)") == []
    rows = 0
    while not (answer := await ask(c, 1, insert(rows))):
        rows += 1000
    assert "53100" in answer, answer
    if os.environ.get("CONTROL"):
        assert await ask(c, 1, "TRUNCATE t") == []
    for first in range(0, rows, 5000):
        assert await ask(c, 1, f"DELETE FROM t WHERE k >= {first} AND k < {first + 5000}") == []
    assert await ask(c, 1, "SELECT count(*) FROM t") == [["0"]]
    deadline = time.monotonic() + float(os.environ.get("WAIT", 60))
    while (free := min(shutil.disk_usage(c.dir(i)).free >> 20 for i in c.members)) < 60 and time.monotonic() < deadline:
        await asyncio.sleep(1)
    answers = {str(await ask(c, 1, insert(first))) for first in range(0, rows, rows // 10)}
    print(f"{rows} rows were deleted; status:", c.status(1)["problems"])
    return verdict(
        "the disks are nearly empty, and inserts work", f"{free} of 120 MiB free; {answers}", answers == {"[]"}
    )


with tempfile.TemporaryDirectory() as root:
    subprocess.run(["mount", "-t", "tmpfs", "none", root], check=True)
    c = SmallDisks(root, PORT, "--memory-mib 256 --row-cache-mib 8 --threads 1".split(), 6)
    try:
        sys.exit(asyncio.run(test(c)))
    finally:
        c.stop()
        subprocess.run(["umount", "--lazy", root], check=True)
