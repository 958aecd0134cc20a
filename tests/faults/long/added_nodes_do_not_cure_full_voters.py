"""The disks of three voters fill up together. Control must keep a leader, so that new nodes join, `drain` is accepted,
and writes resume.

In the control the three are no voters. (Needs root, for small tmpfs disks in a private mount namespace.)"""

import asyncio
import os
import subprocess
import sys
import tempfile
import time

from cluster import Cluster, cli
from lib import PORT, ask, verdict

if not os.environ.get("IN_OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], dict(os.environ, IN_OWN_MOUNTS="1"))

FULL = [6, 7, 8] if os.environ.get("CONTROL") else [1, 2, 3]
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


async def load_until_refused(c):
    for n in range(24):
        rows = f"SELECT g, repeat(md5(g::text), 30) FROM generate_series({n * 1000 + 1}, {n * 1000 + 1000}) g"
        if answer := await ask(c, 4, f"INSERT INTO t{n % TABLES} {rows}", 5):
            return print("the load ends with:", answer)


async def update(c, table, limit):
    began = time.monotonic()
    answer = await ask(c, 4, f"UPDATE t{table} SET v = 'x' WHERE k = 0", limit)
    return answer or f"saved after {time.monotonic() - began:.0f} s"


async def test(c):
    assert not (problems := c.wait_healthy(60)), problems
    for n in range(TABLES):
        assert await ask(c, 4, f"CREATE TABLE t{n} (k int PRIMARY KEY, v text); INSERT INTO t{n} VALUES (0, '')") == []
    filling = asyncio.create_task(keep_full(c, FULL))
    await load_until_refused(c)
    for i in (9, 10, 11):
        c.members.append(i)
        c.start(i)
    await asyncio.sleep(3)
    for i in FULL:
        print(await asyncio.to_thread(cli, "drain", i, "--no-wait", "--dir", c.dir(4)))
    deadline = time.monotonic() + 40
    while time.monotonic() < deadline:
        answers = await asyncio.gather(*(update(c, n, 10) for n in range(TABLES)))
        if all(answer.startswith("saved") for answer in answers):
            break
        await asyncio.sleep(1)
    print("status:", (await asyncio.to_thread(c.status, 4))["problems"])
    assert not filling.done() and len(c.running()) == 11
    return verdict("every update is saved", set(answers), all(answer.startswith("saved") for answer in answers))


with tempfile.TemporaryDirectory() as root:
    subprocess.run(["mount", "-t", "tmpfs", "none", root], check=True)
    c = SmallDisks(root, PORT, "--memory-mib 256 --row-cache-mib 8 --threads 1".split(), 8)
    try:
        sys.exit(asyncio.run(test(c)))
    finally:
        c.stop()
        subprocess.run(["umount", "--lazy", root], check=True)
