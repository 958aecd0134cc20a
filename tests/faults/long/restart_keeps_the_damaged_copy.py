"""After a power cut, a node can delete the repaired copy of a shard and keep the damaged one.

A repair writes a new file and unlinks the damaged one, without syncing that. If a power cut brings the old name
back, the node starts with two copies, keeps the one whose random suffix sorts last, and deletes the other without
checking either. So a loss that was repaired, with `status` healthy, is back, and two more lost nodes destroy rows.

The power cut is a real one for the file system: node 8 has an ext4 image, which is shut down without a flush. That
needs root."""

import asyncio
import fcntl
import glob
import os
import re
import shutil
import struct
import subprocess
import sys

from lib import ask, cluster, verdict

CONTROL = bool(os.environ.get("CONTROL"))
if not os.environ.get("OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], dict(os.environ, OWN_MOUNTS="1"))
SCAN = "SELECT count(*), sum(length(v)) FROM {}".format


def sh(command):
    return subprocess.run(command, shell=True, check=True)


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8") as c:
        c.kill(8)
        mount = f"mount -o loop {c.root}/disk {c.dir(8)}"
        sh(
            f"rm -r {c.dir(8)} && mkdir {c.dir(8)} && truncate -s 200M {c.root}/disk && mkfs.ext4 -q {c.root}/disk && {mount}"
        )
        try:
            c.start(8)
            await asyncio.sleep(1)
            assert not c.wait_healthy(60)
            for n in range(12):
                await ask(c, 1, f"CREATE TABLE t{n} (k int PRIMARY KEY, v text)")
                await ask(c, 1, f"INSERT INTO t{n} SELECT g, md5(g::text) FROM generate_series(1, 5000) g")
            await asyncio.sleep(16)
            # Half of all suffixes sort after the new copy's. This one makes it sure.
            c.kill(8)
            file = max(glob.glob(f"{c.dir(8)}/segments/*.parquet"), key=os.path.getsize)
            bad = re.sub(r"[0-9a-f]{8}\.parquet$", "ffffffff.parquet", file)
            os.rename(file, bad)
            with open(bad, "r+b") as f:
                f.seek(os.path.getsize(bad) // 2)
                f.write(b"rot")
            sh(f"sync -f {bad}")
            c.start(8)
            await asyncio.sleep(1)

            def copies():
                return [os.path.basename(f)[34:] for f in glob.glob(bad.replace("ffffffff.", "*."))]

            while os.path.exists(bad):  # the first scrub finds it, 10 s after the start
                await asyncio.sleep(0.05)
            assert not c.wait_healthy(30)
            print("the damaged shard is repaired, and status is healthy; node 8 has", copies())
            if CONTROL:
                sh(f"sync -f {c.dir(8)}")

            root = os.open(c.dir(8), os.O_RDONLY)
            fcntl.ioctl(root, 0x8004587D, struct.pack("I", 2))  # FS_IOC_SHUTDOWN, without flushing the journal
            os.close(root)
            c.kill(8)
            sh(f"umount {c.dir(8)} && {mount}")
            print("after its power cut it has", sorted(copies()))
            segment = os.path.basename(bad).split("-")[1]
            two = [i for i in range(7, 0, -1) if glob.glob(f"{c.dir(i)}/segments/*-{segment}-*")][:2]
            c.kill(*two)
            for i in two:
                shutil.rmtree(c.dir(i))
            for i in 8, *two:
                c.start(i)
            await asyncio.sleep(3)
            print(f"nodes {two} are wiped; after its start node 8 has", copies())
            problems = c.wait_healthy(15)
            got = {str(await ask(c, 1, SCAN(f"t{n}")))[:85] for n in range(12)}
            print("status:", problems or "healthy")
            return verdict("every table gives [['5000', '160000']]", got, got == {"[['5000', '160000']]"})
        finally:
            c.stop()
            subprocess.run(["umount", c.dir(8)])


sys.exit(asyncio.run(main()))
