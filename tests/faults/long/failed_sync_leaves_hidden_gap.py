"""A node that exits on a failed journal write, and is restarted as the shipped unit does, builds on a frame that
only the page cache has. `status` is healthy, but the journal on the device has a gap until the first scrub, 10 s
later. A power cut in that time makes the store count as lost. If the nodes share the storage that failed, that is
every log, the catalog's too.

The faults are real ones: six nodes have ext4 on thin images whose pool runs out of space for a moment. That needs
root."""

import asyncio
import glob
import os
import re
import subprocess
import sys

from cluster import cli
from lib import ask, cluster, verdict

if not os.environ.get("OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], dict(os.environ, OWN_MOUNTS="1"))


def sh(command):
    return subprocess.run(command, shell=True, check=True, capture_output=True, text=True).stdout


THIN = 3, 4, 5, 6, 7, 8


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8") as c:
        pool = f"{c.root}/pool"

        def mount(i):
            return f"mount -o loop {pool}/{i} {c.dir(i)}"

        sh(f"mkdir {pool} && mount -t tmpfs -o size=400M pool {pool}")
        try:
            for i in THIN:
                c.kill(i)
                sh(f"truncate -s 60M {pool}/{i} && mkfs.ext4 -q -b 4096 {pool}/{i} && fallocate -l 60M {pool}/{i}")
                sh(
                    f"mv {c.dir(i)} {c.root}/moved && mkdir {c.dir(i)} && {mount(i)} && cp -a {c.root}/moved/. {c.dir(i)} && rm -r {c.root}/moved"
                )
                c.start(i)
                await asyncio.sleep(1)
                assert not c.wait_healthy(60)
            await ask(c, 1, "CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 100)")

            # The pool gives up the blocks of the journals that are still zeros, and fills.
            await asyncio.sleep(3)
            for i in THIN:
                sh(f"sync -f {c.dir(i)}")
                for file in glob.glob(f"{c.dir(i)}/journal/*"):
                    used = (len(open(file, "rb").read().rstrip(b"\0")) + 4095) // 4096
                    for extent in re.findall(
                        r"^\s*\d+:\s+(\d+)\.\.\s*(\d+):\s+(\d+)", sh(f"filefrag -v -b4096 {file}"), re.M
                    ):
                        low, high, at = map(int, extent)
                        if (first := max(low, used)) <= high:
                            sh(f"fallocate -p -o {(at + first - low) * 4096} -l {(high - first + 1) * 4096} {pool}/{i}")
            subprocess.run(f"cat /dev/zero > {pool}/filler", shell=True, capture_output=True)
            await ask(c, 1, "INSERT INTO t VALUES (0)", 2)
            # They exit once the device has room again.
            os.remove(f"{pool}/filler")
            for _ in range(300):
                await asyncio.sleep(0.1)
                c.reap()
                if c.exits:
                    break
            await asyncio.sleep(3)
            c.reap()
            print(
                "nodes that exited:",
                [i for i, _, _ in c.exits],
                c.exits[0][2].strip().splitlines()[-1].replace(c.root, ""),
            )
            for i in THIN:
                c.start(i)
            await asyncio.sleep(1)
            print(
                "restarted on the same disks:",
                c.wait_healthy(8) or "healthy",
                await ask(c, 1, "INSERT INTO t VALUES (101)"),
            )
            if os.environ.get("CONTROL"):
                await asyncio.sleep(14)

            c.kill(*c.members)
            for i in THIN:
                sh(f"umount {c.dir(i)} && {mount(i)}")  # a reboot, which loses nothing but the cache
            for i in c.members:
                c.start(i)
            await asyncio.sleep(2)
            problems = c.wait_healthy(15)
            print("after a reboot:", problems or "healthy")
            if problems:
                print(cli("accept-loss", "--dir", c.dir(1))[1])
            got = await ask(c, 1, "SELECT count(*) FROM t WHERE k > 0", 8)
            return verdict("[['101']]", got, got == [["101"]])
        finally:
            c.stop()
            for i in THIN:
                subprocess.run(["umount", c.dir(i)])
            subprocess.run(["umount", "-l", pool])


sys.exit(asyncio.run(main()))
