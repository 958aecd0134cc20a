"""A thin device fills beneath a file system that has room. Its node exits, where one with a full file system stays up
and says so. In the control the device has room. Needs root."""

import asyncio
import contextlib
import os
import subprocess
import sys
import tempfile
import time

from disks import OnDisks
from lib import PORT, ask, verdict

if not os.environ.get("IN_OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], dict(os.environ, IN_OWN_MOUNTS="1"))

# The device is a sparse file in a small pool.
MOUNT = """mount -t tmpfs -o X-mount.mkdir,size=256m none pool
truncate -s 2G pool/image
mkfs.ext4 -q pool/image
mount -o X-mount.mkdir,loop pool/image disk-7"""
LOAD = "CREATE TABLE t{} AS SELECT g, md5(g::text) FROM generate_series(1, 110000) g"

with tempfile.TemporaryDirectory() as root:
    subprocess.run(["sh", "-ec", MOUNT], cwd=root, check=True)
    c = OnDisks(root, PORT, "--memory-mib 256 --row-cache-mib 16".split(), 7)
    try:
        assert not (problems := c.wait_healthy(60)), problems
        if not os.environ.get("CONTROL"):
            with open(f"{root}/pool/ballast", "wb", buffering=0) as ballast, contextlib.suppress(OSError):
                while True:
                    ballast.write(bytes(1 << 20))
        for n in range(4):
            print(asyncio.run(ask(c, 1, LOAD.format(n))))
        time.sleep(3)
        c.reap()
        sys.exit(verdict("no node exits", c.exits, not c.exits))
    finally:
        c.stop()
        subprocess.run(["umount", "--lazy", "disk-7", "pool"], cwd=root, check=True)
