"""An archive's volume hangs during `stop --archive-is-gone`. The command must end, and print a token. Once the archive
is back in its place, the cluster must mark it, also after a restart, so that a restore asks for the highest token."""

import asyncio
import glob
import os
import re
import subprocess
import sys

from cluster import BIN, cli
from lib import PORT, ask, cluster, verdict

FLAGS = "--memory-mib 256 --row-cache-mib 16 --threads 1"
SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <string.h>
#include <unistd.h>
char *realpath(const char *path, char *out) {
    while (strstr(path, "far-volume")) sleep(1);
    return ((char *(*)(const char *, char *))dlsym(RTLD_NEXT, "realpath"))(path, out);
}
"""


async def main(old, new):
    archive, shim = f"{old.root}/far-volume", f"{old.root}/hang.so"
    subprocess.run(["gcc", "-shared", "-fPIC", "-xc", "-", "-o", shim], input=SHIM.encode(), check=True)
    assert await ask(old, 1, "CREATE TABLE t (id int PRIMARY KEY)") == []
    with subprocess.Popen([BIN, "archive", "follow", archive, "--url", old.url(1)]) as follow:
        while "any moment" not in cli("archive", "list", archive)[1]:
            assert follow.poll() is None
            await asyncio.sleep(0.2)
        follow.kill()
    [[token]] = await ask(old, 1, "SELECT lease_acquire('t', 1)")
    os.rename(archive, away := f"{old.root}/away")
    os.environ["LD_PRELOAD"] = shim
    print(stop := cli("archive", "stop", "--archive-is-gone", "--url", old.url(1), timeout=40))
    del os.environ["LD_PRELOAD"]
    old.stop()
    for i in old.members:
        old.start(i)
    assert not (problems := old.wait_healthy(60)), problems
    os.rename(away, archive)
    for _ in range(150):
        if glob.glob(f"{archive}/stopped/*"):
            break
        await asyncio.sleep(0.2)
    print(restore := cli("archive", "restore", archive, "--url", new.url(1)))
    printed = [int(number) > int(token) for number in re.findall(r"\d{15,}", stop[1])]
    got = stop[0], printed, restore[0], "--highest-token" in restore[1]
    return verdict(expected := (0, [True], 1, True), got, got == expected)


with cluster(FLAGS, 6) as old, cluster(FLAGS, 6, PORT + 10) as new:
    sys.exit(asyncio.run(main(old, new)))
