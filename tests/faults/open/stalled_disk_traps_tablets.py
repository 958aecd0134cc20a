"""After one node's disk has hung for a while, every tablet that is given to that node stays closed for as long as
the disk hangs.

Each segment shard that is sent to the node takes one of its 64 blocking threads for good. Opening a tablet needs
one of the same threads, though it touches no disk. The node goes on beating and reports no stall, so control keeps
giving it tablets and never takes one back. CREATE TABLE hangs, and after any other node restarts, so do reads and
writes of existing rows."""

import asyncio
import os
import subprocess
import sys
import time

from lib import ask, cluster, verdict

CONTROL = bool(os.environ.get("CONTROL"))
BAD = 7
SHIM = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static void hang(void) { while (!access(getenv("HANG_WHILE"), F_OK)) usleep(50000); }
ssize_t pwrite64(int fd, const void *b, size_t n, off64_t at) { hang(); return syscall(SYS_pwrite64, fd, b, n, at); }
int fsync(int fd) { hang(); return syscall(SYS_fsync, fd); }
int fdatasync(int fd) { hang(); return syscall(SYS_fdatasync, fd); }
"""


async def main():
    # Small sizes only make flushes frequent. With the defaults a light load takes a little over a minute.
    with cluster("--memory-mib 256 --row-cache-mib 8 --split-kib 1024 --segment-kib 256") as c:
        subprocess.run(
            ["gcc", "-shared", "-fPIC", "-xc", "-", "-o", f"{c.root}/hang.so"], input=SHIM.encode(), check=True
        )
        c.kill(BAD)
        os.environ.update(LD_PRELOAD=f"{c.root}/hang.so", HANG_WHILE=f"{c.root}/hang")
        c.start(BAD)
        del os.environ["LD_PRELOAD"]
        await asyncio.sleep(1)
        assert not c.wait_healthy(60)
        await ask(c, 1, "CREATE TABLE t (k int PRIMARY KEY, v text)")
        put = (
            "INSERT INTO t SELECT g, repeat(md5(random()::text), 8) FROM generate_series({0}, {0} + 999) g "
            "ON CONFLICT (k) DO UPDATE SET v = excluded.v"
        ).format
        for low in range(0, 80000, 1000):
            assert await ask(c, 1, put(low)) == []
        await asyncio.sleep(8)
        if not CONTROL:
            open(f"{c.root}/hang", "w").close()

        async def write(n):
            end = time.monotonic() + 35
            while time.monotonic() < end:
                n += 17
                await ask(c, 1, put(n % 80 * 1000), 5)
                await asyncio.sleep(0.1)

        await asyncio.gather(*map(write, range(0, 80, 20)))
        print("after 35 s of writes:", *[c.status(1)[part] for part in ("problems", "notes")])
        c.kill(3)
        c.start(3)
        await asyncio.sleep(25)
        print("25 s after node 3 was restarted:", *[c.status(1)[part] for part in ("problems", "notes")])
        reads = await asyncio.gather(*[ask(c, 1, f"SELECT k FROM t WHERE k = {k}", 15) for k in range(0, 80000, 1000)])
        failed = [read for read in reads if isinstance(read, str)]
        return verdict(
            "80 of 80 reads by key succeed, with one bad disk and eight nodes up",
            f"{80 - len(failed)} succeed {sorted(set(failed))}",
            not failed,
        )


sys.exit(asyncio.run(main()))
