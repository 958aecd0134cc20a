"""`status` says healthy while a lost voter has not been replaced, so two more losses take the map and stop the
cluster.

Health does not count voters. And if the one node that the leader picks as the new voter has a full disk, the leader
tries that same node for ever, although five others have room. Healthy is meant to say that any two more nodes may
go."""

import asyncio
import os
import shutil
import subprocess
import sys

from lib import ask, cluster, verdict

CONTROL = bool(os.environ.get("CONTROL"))
if not os.environ.get("OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "-rm", sys.executable, *sys.argv], dict(os.environ, OWN_MOUNTS="1"))
FULL = 10  # the next node on the ring after the leader, since machines are ordered by name


def voters(status):
    return {n["id"]: n["state"] for n in status["nodes"] if n["voter"]}


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8", 11) as c:
        c.kill(FULL)
        shutil.rmtree(c.dir(FULL))
        os.mkdir(c.dir(FULL))
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m,mode=700", "small", c.dir(FULL)], check=True)
        try:
            c.start(FULL)
            assert not c.wait_healthy(60)
            await ask(c, 1, "CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 100)")
            for n in range(80):  # a map with some history
                await ask(c, 1, f"CREATE TABLE x{n} (k int PRIMARY KEY); DROP TABLE x{n}")
            if not CONTROL:
                subprocess.run(f"cat /dev/zero > {c.dir(FULL)}/filler", shell=True, stderr=subprocess.DEVNULL)

            def lose(*nodes):
                c.kill(*nodes)
                for i in nodes:
                    shutil.rmtree(c.dir(i))

            lose(3)
            await asyncio.sleep(40)
            problems, status = c.wait_healthy(15), c.status(1)
            print(
                f"40 s after node 3 was lost: healthy is {status['healthy']}, notes {status['notes']}, voters {voters(status)}"
            )
            if problems:
                return verdict("unhealthy, or safe", problems, True)
            lose(4, 5)
            for i in 3, 4, 5:  # new, empty disks
                c.start(i)
            if not CONTROL:
                os.unlink(f"{c.dir(FULL)}/filler")
            problems = c.wait_healthy(30)
            made = await ask(c, 6, "CREATE TABLE u (k int PRIMARY KEY)", 8)
            print("CREATE TABLE gives", made)
            return verdict(
                "healthy again after nodes 4 and 5 are wiped too", problems or "healthy", not problems and made == []
            )
        finally:
            c.stop()
            subprocess.run(["umount", c.dir(FULL)])


sys.exit(asyncio.run(main()))
