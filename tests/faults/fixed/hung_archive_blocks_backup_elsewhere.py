"""One archive's volume hangs, as NFS does while its server is away. Its backup is interrupted, and one is made to a
sound volume instead. That must finish. With CONTROL=1 both volumes work."""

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
    if not CONTROL:
        hung.touch()
    print(cli("archive", "backup", f"--url={c.url(1)}", f"{c.root}/far-volume", timeout=6))
    got = cli("archive", "backup", f"--url={c.url(1)}", f"{c.root}/sound-volume", timeout=40)
    return verdict("a backup on the sound volume", got, got[0] == 0)


with tempfile.TemporaryDirectory() as own:
    subprocess.run(["gcc", "-shared", "-fPIC", "-xc", "-", "-o", f"{own}/hang.so"], input=SHIM.encode(), check=True)
    os.environ.update(LD_PRELOAD=f"{own}/hang.so", HUNG=f"{own}/hung")
    with cluster("--memory-mib 512 --row-cache-mib 16 --segment-kib 512", 6) as c:
        del os.environ["LD_PRELOAD"]
        sys.exit(asyncio.run(main(c, Path(own, "hung"))))
