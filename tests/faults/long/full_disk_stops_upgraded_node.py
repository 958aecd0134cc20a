"""Three disks of eight are full at the first start after an upgrade from 0.2.0. The cluster must start, and be read. In the control
the new build has run once before the disks fill. (Needs root, for small tmpfs disks in a private mount namespace.)"""

import asyncio
import contextlib
import os
import subprocess
import sys
import tempfile

import cluster as harness
from lib import PORT, ask, verdict

if not os.environ.get("IN_OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], dict(os.environ, IN_OWN_MOUNTS="1"))

OLD, NEW = os.environ["LEASEGRID_V2"], harness.BIN
FULL = [6, 7, 8]


class Disks(harness.Cluster):
    def dir(self, i):
        return f"{self.root}/{'disk/' if i in FULL else ''}node-{i}"


async def test(c):
    assert not (problems := c.wait_healthy(60)), problems
    assert await ask(c, 1, "CREATE TABLE t AS SELECT 1 AS k") == []
    c.stop()
    harness.BIN = NEW
    if os.environ.get("CONTROL") == "1":
        for i in c.members:
            c.start(i)
        assert not (problems := c.wait_healthy(60)), problems
        c.stop()
    with contextlib.suppress(OSError), open(f"{c.root}/disk/ballast", "wb", buffering=0) as ballast:
        while True:
            ballast.write(bytes(1 << 20))
    for i in c.members:
        c.start(i)
    await asyncio.sleep(3)
    rows = await ask(c, 1, "TABLE t", 25)
    c.reap()
    got = [(i, text.splitlines()[-1]) for i, _, text in c.exits], rows
    return verdict("no node exits, and the row is read", got, got == ([], [["1"]]))


with tempfile.TemporaryDirectory() as root:
    os.mkdir(f"{root}/disk")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "none", f"{root}/disk"], check=True)
    harness.BIN = OLD
    c = Disks(root, PORT, "--memory-mib 256 --row-cache-mib 8 --threads 1".split(), 8)
    try:
        sys.exit(asyncio.run(test(c)))
    finally:
        c.stop()
        subprocess.run(["umount", "--lazy", f"{root}/disk"], check=True)
