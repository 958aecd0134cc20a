"""Every disk answers no reads for 8 s, as shared storage does in a failover. Scans of cold rows must wait and succeed,
not fail as if shards were lost. In the control the disks wait 3 s. With the argument `one`, two nodes are dead and one disk waits."""

import asyncio
import contextlib
import glob
import os
import subprocess
import sys
import time

from lib import ask, cluster, verdict

SHIM = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
/* The device answers no read while the file $HUNG exists. */
ssize_t pread64(int fd, void *b, size_t n, off64_t at) {
    while (!access(getenv("HUNG"), F_OK)) usleep(100000);
    return syscall(SYS_pread64, fd, b, n, at);
}
"""
ONE = sys.argv[1:] == ["one"]


def forget(c):
    """Empties the page cache, which the kernel's read-ahead would fill behind the shim's back."""
    for name in glob.glob(f"{c.root}/node-*/segments/*.parquet"):
        with contextlib.suppress(FileNotFoundError), open(name) as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1 --segment-kib 1024", 8 if ONE else 6) as c:
        subprocess.run(
            ["gcc", "-shared", "-fPIC", "-xc", "-", "-o", f"{c.root}/hang.so"], input=SHIM.encode(), check=True
        )
        assert await ask(c, 1, "CREATE TABLE t (k int PRIMARY KEY, v text); CREATE TABLE u (k int, v text)") == []
        assert await ask(c, 1, "INSERT INTO t SELECT g, md5(g::text) FROM generate_series(1, 300000) g") == []
        await asyncio.sleep(2)
        c.kill(*c.members)
        for i in c.members:
            os.environ.update(LD_PRELOAD=f"{c.root}/hang.so", HUNG=f"{c.root}/hung-{i}")
            c.start(i)
        del os.environ["LD_PRELOAD"]
        assert not (problems := c.wait_healthy(60)), problems
        if ONE:
            c.kill(7, 8)
            await asyncio.sleep(2)
        forget(c)
        flags = [f"{c.root}/hung-{i}" for i in ([6] if ONE else c.members)]
        for flag in flags:
            open(flag, "w").close()
        statements = ["SELECT v FROM t", "COPY t TO STDOUT", "INSERT INTO u SELECT * FROM t"]
        answers = asyncio.gather(*(ask(c, 1, sql, 60) for sql in statements))
        end = time.monotonic() + (3 if os.environ.get("CONTROL") == "1" else 8)
        while time.monotonic() < end:
            forget(c)
            await asyncio.sleep(0.002)
        for flag in flags:
            os.remove(flag)
        failed = [(sql, got) for sql, got in zip(statements, await answers, strict=True) if isinstance(got, str)]
        return verdict("no statement fails", f"{len(failed)} of {len(statements)} fail: {failed[:1]}", not failed)


sys.exit(asyncio.run(main()))
