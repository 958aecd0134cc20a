"""A backup that fails because its disk fills at the very end leaves a cut-short SHA256SUMS. The manual says that a
failed backup has none, and offers `sha256sum --check SHA256SUMS` as the test, which passes. `restore` then refuses
that backup. (Needs root, for a small tmpfs in a private mount namespace.)"""

import os
import subprocess
import sys

if not os.environ.get("IN_OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], dict(os.environ, IN_OWN_MOUNTS="1"))
import asyncio
import os
import shutil
import sys

from cluster import cli
from lib import ask, cluster, verdict

CONTROL = os.environ.get("CONTROL")
FLAGS = "--memory-mib 512 --row-cache-mib 16 --threads 1"


async def run(c, *statements):
    for sql in statements:
        assert not isinstance(got := await ask(c, 1, sql), str), (sql[:80], got)
    return got


async def main():
    with cluster(FLAGS, 6) as c:
        await run(c, ";".join(f"CREATE TABLE table_{i} AS SELECT 1 AS v" for i in range(60)))
        disk = f"{c.root}/disk"
        os.mkdir(disk)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4m", "tmpfs", disk], check=True)
        try:
            assert cli("backup", f"{disk}/measure", "--url", c.url(1))[0] == 0
            needs = shutil.disk_usage(disk).used
            shutil.rmtree(f"{disk}/measure")
            subprocess.run(["mount", "-o", f"remount,size={needs - (40960 if CONTROL else 4096)}", disk], check=True)
            print("backup:", backup := cli("backup", f"{disk}/monday", "--url", c.url(1)))
            is_there = os.path.exists(f"{disk}/monday/SHA256SUMS")
            if is_there:
                check = subprocess.run(
                    "sha256sum --quiet --check SHA256SUMS".split(), cwd=f"{disk}/monday", capture_output=True, text=True
                )
                print("sha256sum --check:", check.returncode, check.stderr.strip())
                print("restore:", cli("restore", f"{disk}/monday", "--url", c.url(1)))
            return verdict(
                "no SHA256SUMS after a failure", "one is there" if is_there else "none", not (backup[0] and is_there)
            )
        finally:
            subprocess.run(["umount", disk])


sys.exit(asyncio.run(main()))
