"""One of seven disks is full while another node is drained. Writes go on, on the six that have room. No tablet can move its
shards, but each must still compact, or every update would add to the disks until they are all full.

The control drains no node. (Needs root, for a small tmpfs disk in a private mount namespace.)"""

import asyncio
import contextlib
import glob
import os
import shutil
import subprocess
import sys
import tempfile

from cluster import Cluster, cli
from lib import PORT, ask, verdict

if not os.environ.get("IN_OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], dict(os.environ, IN_OWN_MOUNTS="1"))

NOISE = " || ".join(["md5(random()::text)"] * 4)


def stored(c):
    total = 0
    for file in glob.glob(f"{c.root}/node-*/segments/*"):
        with contextlib.suppress(FileNotFoundError):
            total += os.path.getsize(file)
    return total >> 20


async def test(c):
    assert not (problems := c.wait_healthy(60)), problems
    with open(f"{c.dir(6)}/ballast", "wb") as ballast:
        os.posix_fallocate(ballast.fileno(), 0, shutil.disk_usage(c.dir(6)).free - (16 << 20))
    assert await ask(c, 1, f"CREATE TABLE t AS SELECT g AS k, {NOISE} AS v FROM generate_series(1, 20000) g") == []
    if not os.environ.get("CONTROL"):
        assert cli("drain", 7, "--no-wait", "--dir", c.dir(1))[0] == 0
    sizes = []
    for _ in range(8):
        assert (answer := await ask(c, 1, f"UPDATE t SET v = {NOISE}")) == [], answer
        await asyncio.sleep(12)
        sizes.append(stored(c))
    print("status:", c.status(1)["problems"], c.status(1)["notes"])
    return verdict("MiB of segments that stay level", sizes, min(sizes[-3:]) < 15)


with tempfile.TemporaryDirectory() as root:
    os.mkdir(f"{root}/node-6")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m,mode=700", "none", f"{root}/node-6"], check=True)
    c = Cluster(root, PORT, "--memory-mib 256 --row-cache-mib 8 --threads 1".split(), 7)
    try:
        sys.exit(asyncio.run(test(c)))
    finally:
        c.stop()
        subprocess.run(["umount", "--lazy", f"{root}/node-6"], check=True)
