"""Every node restarts on a full disk. No leader can be elected until there is room, and `status` did not say why.
(Needs root, for small tmpfs disks in a private mount namespace.)"""

import asyncio
import contextlib
import glob
import os
import subprocess
import sys
import tempfile

from cluster import Cluster
from lib import PORT, ask, verdict

if not os.environ.get("IN_OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], dict(os.environ, IN_OWN_MOUNTS="1"))


class Disks(Cluster):
    def dir(self, i):
        return f"{self.root}/disk/node-{i}"


async def test(c):
    assert not (problems := c.wait_healthy(60)), problems
    assert await ask(c, 1, "CREATE TABLE t AS SELECT 1 AS k") == []
    c.stop()
    # A journal with a torn end must be written anew, which takes room.
    for name in glob.glob(f"{c.root}/disk/*/control/journal*"):
        with open(name, "ab") as journal:
            journal.write(b"x")
    with contextlib.suppress(OSError), open(f"{c.root}/disk/ballast", "wb", buffering=0) as ballast:
        while True:
            ballast.write(bytes(1 << 20))
    for i in c.members:
        c.start(i)
    for _ in range(8):
        await asyncio.sleep(1)
        if is_named := "full disk" in (said := str(c.status(8)["problems"])):
            break
    os.remove(f"{c.root}/disk/ballast")
    assert not (problems := c.wait_healthy(60)), problems
    assert await ask(c, 1, "TABLE t") == [["1"]]
    return verdict("the full disks are named", said, is_named)


with tempfile.TemporaryDirectory() as root:
    os.mkdir(f"{root}/disk")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "none", f"{root}/disk"], check=True)
    c = Disks(root, PORT, "--memory-mib 256 --row-cache-mib 8 --threads 1".split(), 8)
    try:
        sys.exit(asyncio.run(test(c)))
    finally:
        c.stop()
        subprocess.run(["umount", "--lazy", f"{root}/disk"], check=True)
