"""One disk of eight is full while the catalog changes. That node cannot save its spare copy, but must be idle once the changes
have ended. In the control no disk is full. (Needs root, for small tmpfs disks in a private mount namespace.)"""

import asyncio
import os
import subprocess
import sys
import tempfile
import time

from cluster import Cluster
from lib import PORT, connect, verdict

if not os.environ.get("IN_OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], dict(os.environ, IN_OWN_MOUNTS="1"))

COLUMNS = ", ".join(f"{n} AS column_{n}" for n in range(30))


class SmallDisks(Cluster):
    def dir(self, i):
        disk = f"{self.root}/disk-{i}"
        if not os.path.exists(disk):
            os.mkdir(disk)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "none", disk], check=True)
        return f"{disk}/node"


async def keep_full(c, node):
    while not os.environ.get("CONTROL"):
        with open(f"{c.dir(node)}.ballast", "ab", buffering=0) as ballast:
            try:
                while True:
                    ballast.write(bytes(1 << 20))
            except OSError:
                pass
        await asyncio.sleep(0.02)


def ticks(c, node):
    return sum(map(int, open(f"/proc/{c.procs[node].pid}/stat").read().split()[13:15]))


async def test(c):
    assert not (problems := c.wait_healthy(60)), problems
    db = await connect(c, 1)
    await db.q("; ".join(f"CREATE VIEW old{n} AS SELECT {COLUMNS}" for n in range(1000)))
    filling = asyncio.create_task(keep_full(c, 8))
    await asyncio.sleep(1)
    began = time.monotonic()
    for n in range(40):
        await db.q(f"CREATE VIEW new{n} AS SELECT {COLUMNS}")
    print(f"each change took {(time.monotonic() - began) / 40 * 1000:.0f} ms")
    await asyncio.sleep(3)
    before = ticks(c, 8)
    await asyncio.sleep(4)
    busy = (ticks(c, 8) - before) // 4
    filling.cancel()
    return verdict("an idle node uses under 10% of a core", f"{busy}%", busy < 10)


with tempfile.TemporaryDirectory() as root:
    subprocess.run(["mount", "-t", "tmpfs", "none", root], check=True)
    c = SmallDisks(root, PORT, "--memory-mib 256 --row-cache-mib 8 --threads 1".split(), 8)
    try:
        sys.exit(asyncio.run(test(c)))
    finally:
        c.stop()
        subprocess.run(["umount", "--lazy", root], check=True)
