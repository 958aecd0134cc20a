"""With two of eight disks full, `status` is healthy and six nodes take the writes. If one of those six then restarts,
tablets stall for 16 s, although all eight are up again within a second. A tablet that the restarted node owned never
takes a write again while the disks are full. (LIMIT=100 shows that part alone.)

(Needs root, for small tmpfs disks in a private mount namespace.)"""

import asyncio
import os
import subprocess
import sys
import tempfile
import time

from cluster import Cluster
from lib import PORT, ask, verdict

if not os.environ.get("IN_OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], dict(os.environ, IN_OWN_MOUNTS="1"))

FULL = [2] if os.environ.get("CONTROL") else [2, 3]
LIMIT = int(os.environ.get("LIMIT", 10))
TABLES = 12


class SmallDisks(Cluster):
    def dir(self, i):
        disk = f"{self.root}/disk-{i}"
        if not os.path.exists(disk):
            os.mkdir(disk)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "none", disk], check=True)
        return f"{disk}/node"


async def keep_full(c, nodes):
    """As another program's log does."""
    while True:
        for i in nodes:
            with open(f"{c.dir(i)}.ballast", "ab", buffering=0) as ballast:
                try:
                    while True:
                        ballast.write(bytes(1 << 20))
                except OSError:
                    pass
        await asyncio.sleep(0.02)


async def load_until_noticed(c, full):
    for n in range(200):
        rows = f"SELECT g, repeat(md5(g::text), 30) FROM generate_series({n * 1000 + 1}, {n * 1000 + 1000}) g"
        assert await ask(c, 1, f"INSERT INTO t{n % TABLES} {rows}") == []
        status = await asyncio.to_thread(c.status, 1)
        if status["healthy"] and all(f"node {i}: its disk is full" in status["notes"] for i in full):
            return print("status: healthy;", status["notes"])
    raise AssertionError(status)


async def update(c, table, limit):
    began = time.monotonic()
    answer = await ask(c, 1, f"UPDATE t{table} SET v = 'x' WHERE k = 0", limit)
    return answer or f"saved after {time.monotonic() - began:.0f} s"


async def test(c):
    assert not (problems := c.wait_healthy(60)), problems
    for n in range(TABLES):
        assert await ask(c, 1, f"CREATE TABLE t{n} (k int PRIMARY KEY, v text); INSERT INTO t{n} VALUES (0, '')") == []
    filling = asyncio.create_task(keep_full(c, FULL))
    await load_until_noticed(c, FULL)
    c.kill(8)
    c.start(8)
    answers = await asyncio.gather(*(update(c, n, LIMIT) for n in range(TABLES)))
    print("status:", (await asyncio.to_thread(c.status, 1))["problems"])
    assert not filling.done() and len(c.running()) == 8
    return verdict("every update is saved", answers, all(answer.startswith("saved") for answer in answers))


with tempfile.TemporaryDirectory() as root:
    subprocess.run(["mount", "-t", "tmpfs", "none", root], check=True)
    c = SmallDisks(root, PORT, "--memory-mib 256 --row-cache-mib 8 --threads 1".split(), 8)
    try:
        sys.exit(asyncio.run(test(c)))
    finally:
        c.stop()
        subprocess.run(["umount", "--lazy", root], check=True)
