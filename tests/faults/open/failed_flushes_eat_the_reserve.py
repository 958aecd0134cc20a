"""On nearly full disks an idle cluster fills the rest by itself, and then even reads and DROP TABLE fail.

Segments stop early, so that the journals keep room for deletes, leases and DROP TABLE. But a tablet whose flush has
failed tries again four times a second, and each try logs a checkpoint, with all its explicit leases and its list of
segments, that is never trimmed. With 10,000 leases held that is 2 MB of log a second, although no client sends
anything."""

import asyncio
import os
import shutil
import subprocess
import sys

from lib import ask, cluster, connect, verdict

CONTROL = bool(os.environ.get("CONTROL"))
if not os.environ.get("OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "-rm", sys.executable, *sys.argv], dict(os.environ, OWN_MOUNTS="1"))
SMALL = 6, 7, 8


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8") as c:

        def free():
            return [os.statvfs(c.dir(i)).f_bavail * os.statvfs(c.dir(i)).f_frsize >> 20 for i in SMALL]

        try:
            for i in SMALL:  # three nodes get disks of 400 MiB, of which a tenth is the reserve
                c.kill(i)
                shutil.rmtree(c.dir(i))
                os.mkdir(c.dir(i))
                subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m,mode=700", "small", c.dir(i)], check=True)
                c.start(i)
                await asyncio.sleep(1)
                assert not c.wait_healthy(60)
            x = await connect(c, 1)
            await x.q("CREATE TABLE t (k int PRIMARY KEY, v text); CREATE TABLE junk (k int PRIMARY KEY)")
            await x.q("INSERT INTO t SELECT g, md5(g::text) FROM generate_series(1, 20000) g")
            # Without them a checkpoint of so small a table is small, and the same takes hours.
            if not CONTROL:
                await x.q(
                    "SELECT lease_acquire('t', -g, ttl => '1 hour', attach => false) FROM generate_series(1, 10000) g"
                )
            for i, mib in zip(SMALL, free(), strict=False):
                subprocess.run(["fallocate", "-l", f"{mib - 39}M", f"{c.dir(i)}/filler"], check=True)
            for second in range(0, 70, 10):  # no client does anything
                print(f"after {second} s, MiB free: {free()}")
                if not any(free()):
                    break
                await asyncio.sleep(10)
            await asyncio.sleep(3)
            got = [
                await ask(c, 1, sql, 12)
                for sql in (
                    "DELETE FROM t WHERE k = 1",
                    "SELECT lease_acquire('t', 5) > 0",
                    "SELECT count(*) FROM t",
                    "DROP TABLE junk",
                )
            ]
            expected = [[], [["t"]], [["19999"]], []]
            return verdict(f"a delete, a lease, a query and DROP TABLE go on: {expected}", got, got == expected)
        finally:
            c.stop()
            for i in SMALL:
                subprocess.run(["umount", c.dir(i)])


sys.exit(asyncio.run(main()))
