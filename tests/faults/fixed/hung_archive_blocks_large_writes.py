"""The archive's volume hangs, as NFS does while its server is away. A backup is interrupted and run again. Large writes
then hang too, though the nodes' own disks are sound. With CONTROL=1 the volume works."""

import asyncio
import os
import subprocess
import sys
import tempfile
from pathlib import Path

from cluster import cli
from lib import ask, cluster, verdict

CONTROL = os.environ.get("CONTROL") == "1"
SHIM = r"""
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int fd) {
    char link[40], path[4096] = {0};
    sprintf(link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/far-volume/"))
        while (!access(getenv("HUNG"), F_OK)) usleep(100000);
    return syscall(SYS_fsync, fd);
}
"""
FILL = "SELECT g, md5(g::text) FROM generate_series(1, 150000) g"


async def main(c, hung):
    for name in "tu":
        assert await ask(c, 1, f"CREATE TABLE {name} (id int PRIMARY KEY, note text)") == []
        assert await ask(c, 1, f"INSERT INTO {name} {FILL}") == []
    assert await ask(c, 1, "CREATE TABLE v (id int, note text PRIMARY KEY)") == []
    if not CONTROL:
        hung.touch()
    for _ in range(2):
        print(cli("archive", "backup", f"--url={c.url(1)}", f"{c.root}/far-volume", timeout=4))
    print("a small write:", await ask(c, 2, "INSERT INTO t VALUES (0)"))
    got = await asyncio.gather(ask(c, 2, f"INSERT INTO v {FILL}"), ask(c, 3, "CREATE INDEX ON u (note)"))
    print("healthy:", c.status(1)["healthy"])
    return verdict("a large INSERT and an index build", got, got == [[], []])


with tempfile.TemporaryDirectory() as own:
    subprocess.run(["gcc", "-shared", "-fPIC", "-xc", "-", "-o", f"{own}/hang.so"], input=SHIM.encode(), check=True)
    os.environ.update(LD_PRELOAD=f"{own}/hang.so", HUNG=f"{own}/hung")
    with cluster("--memory-mib 512 --row-cache-mib 16 --segment-kib 512", 6) as c:
        del os.environ["LD_PRELOAD"]
        sys.exit(asyncio.run(main(c, Path(own, "hung"))))
