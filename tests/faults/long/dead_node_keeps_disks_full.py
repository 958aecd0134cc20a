"""Disks are nearly full, and two of eight nodes die. Their shards find no room, so each repair fails. The manual's
cure, to delete rows, must still free the disks, and the rows that are left must get their shards back.

In the control the nodes live. (Needs root, for small tmpfs disks in a private mount namespace.)"""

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
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "none", disk], check=True)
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
    if not os.environ.get("CONTROL"):
        c.kill(7, 8)
        del c.members[6:]
        await asyncio.sleep(25)  # until their shards are due to be rebuilt
    for first in range(0, rows, 5000):
        assert (answer := await ask(c, 1, f"DELETE FROM t WHERE k > {first} AND k < {first + 5000}")) == [], answer
    print("rows left:", await ask(c, 1, "SELECT count(*) FROM t"))
    deadline = time.monotonic() + float(os.environ.get("WAIT", 70))
    while (free := min(shutil.disk_usage(c.dir(i)).free >> 20 for i in c.members)) < 32 and time.monotonic() < deadline:
        await asyncio.sleep(1)
    problems = c.wait_healthy(10)
    print(f"{rows} rows were written; status:", problems and problems[:3])
    for first in 1, 1001, 2001:
        print("an insert:", await ask(c, 1, insert(first)) or "saved")
        await asyncio.sleep(0 if free >= 32 else 12)  # until a flush
    got = f"{free} of 64 MiB free, {'not ' * bool(problems)}healthy"
    return verdict("the disks are half empty, and healthy", got, free >= 32 and not problems)


with tempfile.TemporaryDirectory() as root:
    subprocess.run(["mount", "-t", "tmpfs", "none", root], check=True)
    c = SmallDisks(root, PORT, "--memory-mib 256 --row-cache-mib 8 --threads 1 --segment-kib 512".split(), 8)
    try:
        sys.exit(asyncio.run(test(c)))
    finally:
        c.stop()
        subprocess.run(["umount", "--lazy", root], check=True)
