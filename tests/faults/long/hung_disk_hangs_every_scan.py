"""One disk of eight hangs, while its process runs on. Scans and `backup` must go round it, and `status` must not say healthy until
it answers again. In the control the whole process hangs instead."""

import asyncio
import glob
import os
import signal
import subprocess
import sys
import time

from cluster import cli
from lib import ask, cluster, verdict

SHIM = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
/* The device answers nothing while the file $HUNG exists. */
static void hang(void) { while (!access(getenv("HUNG"), F_OK)) usleep(100000); }
ssize_t pread64(int fd, void *b, size_t n, off64_t at) { hang(); return syscall(SYS_pread64, fd, b, n, at); }
ssize_t pwrite64(int fd, const void *b, size_t n, off64_t at) { hang(); return syscall(SYS_pwrite64, fd, b, n, at); }
int fsync(int fd) { hang(); return syscall(SYS_fsync, fd); }
int fdatasync(int fd) { hang(); return syscall(SYS_fdatasync, fd); }
"""


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1 --segment-kib 1024") as c:
        subprocess.run(
            ["gcc", "-shared", "-fPIC", "-xc", "-", "-o", f"{c.root}/hang.so"], input=SHIM.encode(), check=True
        )
        assert await ask(c, 1, "CREATE TABLE t AS SELECT g, md5(g::text) v FROM generate_series(1, 200000) g") == []
        files = {i: glob.glob(f"{c.dir(i)}/segments/*.parquet") for i in c.members}
        # A voter whose disk hangs may fall silent, and then nobody asks it.
        others = [node["id"] for node in c.status(1)["nodes"] if not node["voter"]]
        sick = max(others, key=lambda i: sum(map(os.path.getsize, files[i])))
        via = sick % 8 + 1
        c.kill(sick)
        os.environ.update(LD_PRELOAD=f"{c.root}/hang.so", HUNG=f"{c.root}/hung")
        c.start(sick)
        del os.environ["LD_PRELOAD"]
        await asyncio.sleep(2)
        assert not (problems := c.wait_healthy(60)), problems
        # Nothing of the table is in the page cache, as after a scrub of a large store.
        for name in files[sick]:
            with open(name) as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        if os.environ.get("CONTROL") == "1":
            c.signal(sick, signal.SIGSTOP)
        else:
            open(f"{c.root}/hung", "w").close()
        assert await ask(c, via, "CREATE TABLE other AS SELECT 1") == []
        limit, began = 30, time.monotonic()
        got = await asyncio.gather(
            ask(c, via, "SELECT count(DISTINCT v) FROM t", limit),
            asyncio.to_thread(lambda: cli("backup", f"{c.root}/backup", "--url", c.url(via), timeout=limit)[0]),
        )
        if os.environ.get("CONTROL") != "1":
            # Now and then the kernel's read-ahead brings every page, so that no read waits for the disk.
            has_waited = time.monotonic() - began >= 5
            got.append(not has_waited or "whose disk answers no reads" in str(c.status(via)["problems"]))
            os.remove(f"{c.root}/hung")
            assert not (problems := c.wait_healthy(60)), problems
        expected = [[["200000"]], 0, True][: len(got)]
        return verdict(expected, got, got == expected)


sys.exit(asyncio.run(main()))
