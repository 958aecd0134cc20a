"""Two of eight disks are full, and the other six take every write. Then one of those six is drained. It must stay in
the groups as a last resort, as it does with two nodes down, so that writes go on.

The control drains nothing. (Needs root, for small tmpfs disks in a private mount namespace.)"""

import asyncio
import contextlib
import os
import subprocess
import sys
import tempfile

from cluster import Cluster, cli
from lib import PORT, ask, verdict

if not os.environ.get("IN_OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], dict(os.environ, IN_OWN_MOUNTS="1"))

NODES, FULL, LEAVING, TABLES = 8, (7, 8), 6, 4


class SmallDisks(Cluster):
    def dir(self, i):
        disk = f"{self.root}/disk-{i}"
        if not os.path.exists(disk):
            os.mkdir(disk)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "none", disk], check=True)
        return f"{disk}/node"


async def keep_full(c):
    while True:
        for i in FULL:
            with contextlib.suppress(OSError), open(f"{c.dir(i)}.ballast", "ab", buffering=0) as ballast:
                while True:
                    ballast.write(bytes(1 << 20))
        await asyncio.sleep(0.02)


async def load(c, first):
    for n in range(first, first + 24):
        rows = f"SELECT g, repeat(md5(g::text), 30) FROM generate_series({n * 1000 + 1}, {n * 1000 + 1000}) g"
        if answer := await ask(c, 1, f"INSERT INTO t{n % TABLES} {rows}", 8):
            return answer


async def updates(c):
    return await asyncio.gather(*(ask(c, 1, f"UPDATE t{n} SET v = 'x' WHERE k = 0", 12) for n in range(TABLES)))


async def test(c):
    assert not (problems := c.wait_healthy(60)), problems
    for n in range(TABLES):
        assert await ask(c, 1, f"CREATE TABLE t{n} (k int PRIMARY KEY, v text); INSERT INTO t{n} VALUES (0, '')") == []
    filling = asyncio.create_task(keep_full(c))
    assert not (answer := await load(c, 0)), answer
    if not os.environ.get("CONTROL"):
        print(cli("drain", LEAVING, "--no-wait", "--dir", c.dir(1))[1].strip())
    await asyncio.sleep(3)
    print("the load ends with:", await load(c, 24))
    answers = await updates(c)
    print("a query:", await ask(c, 1, "SELECT count(*) FROM t0", 5))
    print("status:", {k: v for k, v in (await asyncio.to_thread(c.status, 1)).items() if k in ("problems", "notes")})
    if any(answers):
        print(cli("drain", "--cancel", LEAVING, "--dir", c.dir(1))[1].strip(), await updates(c))
    assert not filling.done()
    return verdict("every update is saved, since six nodes have room", answers, not any(answers))


with tempfile.TemporaryDirectory() as root:
    subprocess.run(["mount", "-t", "tmpfs", "none", root], check=True)
    c = SmallDisks(root, PORT, "--memory-mib 256 --row-cache-mib 8 --threads 1".split(), NODES)
    try:
        sys.exit(asyncio.run(test(c)))
    finally:
        c.stop()
        subprocess.run(["umount", "--lazy", root], check=True)
