"""A node restarts on a file system where another program has written much and synced nothing. It must not sync those
writes too: on a slow disk that kept it down for as long as they took. It needs root, for one small ext4 file system."""

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from cluster import Cluster
from lib import PORT, verdict


def run(*command):
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout


def is_left_unwritten(c, other):
    c.kill(1)
    other.write_bytes(os.urandom(1 << 20))
    c.start(1)
    assert not (problems := c.wait_healthy(60)), problems
    return "delalloc" in run("filefrag", "-v", other)


def main(c, disk):
    assert not (problems := c.wait_healthy(60)), problems
    c.kill(1)
    shutil.move(c.dir(1), disk / "node")
    os.symlink(disk / "node", c.dir(1))
    # The kernel may write the file by itself meanwhile, but hardly each time.
    left = any(is_left_unwritten(c, disk / f"other-{n}") for n in range(5))
    return verdict("the other file is left unwritten", left, left)


if not os.environ.get("IN_OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], dict(os.environ, IN_OWN_MOUNTS="1"))
with tempfile.TemporaryDirectory() as root:
    run("mkfs.ext4", "-q", f"{root}/image", "1G")
    run("mount", "-o", "X-mount.mkdir,loop", f"{root}/image", f"{root}/disk")
    c = Cluster(root, PORT, "--memory-mib 256 --row-cache-mib 16".split(), 6)
    try:
        code = main(c, Path(root, "disk"))
    finally:
        c.stop()
        subprocess.run(["umount", f"{root}/disk"])
sys.exit(code)
