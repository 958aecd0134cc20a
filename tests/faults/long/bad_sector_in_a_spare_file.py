"""One unreadable sector in a spare journal file, which holds nothing, keeps a node from starting. No scrub looks
there.

A running node scrubs only the journal files in use, so `status` stays healthy. A starting node reads every file
whole, and exits on any read error, where damage that can be read would only make its store count as lost. With
three such disks the next restart of the cluster leaves five nodes, although no byte that is needed is damaged."""

import asyncio
import glob
import os
import subprocess
import sys

from lib import ask, cluster, verdict

BAD = 6, 7, 8
SHIM = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
/* Reads of the sector at 512 KiB of the file that $BAD_FILE links to fail, as a bad sector's do. */
ssize_t pread64(int fd, void *b, size_t n, off64_t at) {
    struct stat own, bad;
    if (at <= 524288 && at + n > 524288 && !stat(getenv("BAD_FILE"), &bad) && !fstat(fd, &own) && own.st_ino == bad.st_ino)
        return errno = EIO, -1;
    return syscall(SYS_pread64, fd, b, n, at);
}
"""


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8") as c:
        subprocess.run(
            ["gcc", "-shared", "-fPIC", "-xc", "-", "-o", f"{c.root}/bad.so"], input=SHIM.encode(), check=True
        )

        def start(i):
            if i in BAD:
                os.environ.update(LD_PRELOAD=f"{c.root}/bad.so", BAD_FILE=f"{c.root}/bad-{i}")
            c.start(i)
            os.environ.pop("LD_PRELOAD", None)

        await ask(c, 1, "CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 100)")
        for i in BAD:
            c.kill(i), start(i)
            await asyncio.sleep(1)
            assert not c.wait_healthy(60)
        for i in () if os.environ.get("CONTROL") else BAD:
            spare = next(f for f in glob.glob(f"{c.dir(i)}/journal/*") if not any(open(f, "rb").read()))
            os.symlink(spare, f"{c.root}/bad-{i}")
        await asyncio.sleep(15)  # past each node's first scrub
        status = c.status(1)
        print(f"healthy is {status['healthy']}, with notes {status['notes']}; all nodes restart")
        c.kill(*c.members)
        for i in c.members:
            start(i)
        await asyncio.sleep(5)
        c.reap()
        for node, code, log in c.exits:
            print(f"node {node} exited with {code}:", log.strip().splitlines()[-1].replace(c.root, ""))
        rows = await ask(c, 1, "SELECT count(*) FROM t", 10)
        return verdict(
            "8 nodes start, and t has [['100']]",
            f"{len(c.running())} start, and t has {rows}",
            len(c.running()) == 8 and rows == [["100"]],
        )


sys.exit(asyncio.run(main()))
