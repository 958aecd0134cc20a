"""A disk that is full by a quota (EDQUOT, as on ZFS and NFS) makes a voter exit, where any other full disk makes it
wait.

Here three of eight disks can grow no further. With ENOSPC all nodes stay up. With EDQUOT the voters among them exit
at the next change to the map, and again after each restart, until there is room."""

import asyncio
import os
import subprocess
import sys

from lib import ask, cluster, verdict

FULL = 3, 4, 5
SHIM = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
/* While the file $FULL exists, a write that would make a file longer fails. */
ssize_t pwrite64(int fd, const void *b, size_t n, off64_t at) {
    struct stat own;
    if (!access(getenv("FULL"), F_OK) && !fstat(fd, &own) && at + n > own.st_size) return errno = ERROR, -1;
    return syscall(SYS_pwrite64, fd, b, n, at);
}
"""


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8") as c:
        error = "ENOSPC" if os.environ.get("CONTROL") else "EDQUOT"
        subprocess.run(
            ["gcc", "-shared", "-fPIC", f"-DERROR={error}", "-xc", "-", "-o", f"{c.root}/full.so"],
            input=SHIM.encode(),
            check=True,
        )

        def start(i):
            os.environ.update(LD_PRELOAD=f"{c.root}/full.so", FULL=f"{c.root}/full")
            c.start(i)
            del os.environ["LD_PRELOAD"]

        await ask(c, 1, "CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 100)")
        for i in FULL:
            c.kill(i), start(i)
            await asyncio.sleep(1)
            assert not c.wait_healthy(60)
        open(f"{c.root}/full", "w").close()

        async def restart_as_the_unit_does():
            while True:
                await asyncio.sleep(1)
                c.reap()
                [start(i) for i in FULL]

        _unit = asyncio.create_task(restart_as_the_unit_does())
        print(f"three disks give {error}; CREATE TABLE:", await ask(c, 1, "CREATE TABLE u (k int)", 8))
        reads = [await ask(c, 1, "SELECT k FROM t WHERE k = 1", 4) for _ in range(3)]
        print("reads:", reads, "\nstatus:", (await asyncio.to_thread(c.status, 1))["problems"])
        if c.exits:
            print(c.exits[0][2].strip().splitlines()[-1].replace(c.root, ""))
        os.remove(f"{c.root}/full")
        print("with room again:", await asyncio.to_thread(c.wait_healthy, 30) or "healthy")
        return verdict("no node exits", f"{len(c.exits)} exits", not c.exits)


sys.exit(asyncio.run(main()))
