"""`accept-loss --confirm` fails whenever rewriting what is left takes over 30 s, and blames the node.

The command waits for one HTTP answer for up to a week, and the node allows 300 s without progress. But the HTTP
listener closes every connection after 30 s. The rows are then given up in the background, and the table stays out
of use since nobody runs the last step. Slow syncs of segment files stand in here for gigabytes of rows."""

import asyncio
import os
import re
import subprocess
import sys
import tempfile
import time

from cluster import cli
from lib import ask, cluster, verdict

SHIM = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
/* While the file $SLOW exists, syncing a segment file takes two seconds. */
int fdatasync(int fd) {
    char link[40], path[400] = "";
    sprintf(link, "/proc/self/fd/%d", fd);
    if (!access(getenv("SLOW"), F_OK) && readlink(link, path, 399) > 0 && strstr(path, "/segments/")) sleep(2);
    return syscall(SYS_fdatasync, fd);
}
"""


async def main():
    with tempfile.TemporaryDirectory() as own:
        subprocess.run(["gcc", "-shared", "-fPIC", "-xc", "-", "-o", f"{own}/slow.so"], input=SHIM.encode(), check=True)
        os.environ.update(LD_PRELOAD=f"{own}/slow.so", SLOW=f"{own}/slow")
        with cluster("--memory-mib 256 --row-cache-mib 8 --segment-kib 64", 12) as c:
            for n in range(12):
                await ask(c, 1, f"CREATE TABLE t{n} (k int PRIMARY KEY, v text)")
                await ask(c, 1, f"INSERT INTO t{n} SELECT g, repeat(md5(g::text), 8) FROM generate_series(1, 50000) g")
            await asyncio.sleep(12)
            catalog = (await ask(c, 1, "SELECT stores FROM leasegrid.tablets"))[0][0].strip("{}").split(",")
            lost = [i for i in c.members if str(i) not in catalog][:3]
            via = next(i for i in c.members if i not in lost)
            c.kill(*lost)
            await asyncio.sleep(3)
            if not os.environ.get("CONTROL"):
                open(f"{own}/slow", "w").close()
            code, shown = cli("accept-loss", "--dir", c.dir(via))
            while found := re.search(r"--confirm (\w+)", shown):
                began = time.monotonic()
                code, shown = cli("accept-loss", "--dir", c.dir(via), "--confirm", found[1], timeout=600)
            print(f"after {time.monotonic() - began:.1f} s:", shown.splitlines()[-1])
            if code:
                os.remove(f"{own}/slow")
                await asyncio.sleep(10)
                print("later, status:", c.status(via)["problems"])
            return verdict("exit code 0", code, code == 0)


sys.exit(asyncio.run(main()))
