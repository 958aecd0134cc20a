"""Three of eight nodes have no room for their copies of the map while tables are made, and the other five then lose theirs.
`accept-loss` must not promise that it loses no write. With CATALOG=1 no node has room to note grants, and the catalog is
lost: it must say that grants may be missing.

(Needs root, for small tmpfs disks in a private mount namespace.)"""

import asyncio
import contextlib
import os
import shutil
import subprocess
import sys

from cluster import cli
from lib import ask, cluster, verdict

if not os.environ.get("IN_OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], dict(os.environ, IN_OWN_MOUNTS="1"))

CATALOG = os.environ.get("CATALOG")


@contextlib.contextmanager
def full(folder):
    """Its files are kept, as they then are, once there is room again."""
    os.rename(folder, f"{folder}.aside")
    os.mkdir(folder)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "none", folder], check=True)
    shutil.copytree(f"{folder}.aside", folder, dirs_exist_ok=True)
    shutil.rmtree(f"{folder}.aside")
    try:
        yield
    finally:
        shutil.copytree(folder, f"{folder}.aside")
        subprocess.run(["umount", "--lazy", folder], check=True)
        os.rename(f"{folder}.aside", folder)


def fill(folder):
    with contextlib.suppress(OSError), open(f"{folder}/ballast", "wb", buffering=0) as ballast:
        while True:
            ballast.write(bytes(4096))


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1", 6 if CATALOG else 8) as c:
        assert await ask(c, 1, "CREATE TABLE t (k int PRIMARY KEY)") == []
        folders = [f"{c.dir(i)}/copies" for i in (c.members if CATALOG else (6, 7, 8))]
        await asyncio.sleep(3)
        c.stop()
        with contextlib.ExitStack() as disks:
            for folder in folders:
                disks.enter_context(full(folder))
            for i in c.members:
                c.start(i)
            assert not c.wait_healthy(60)
            await asyncio.sleep(3)
            for folder in folders:
                fill(folder)
            # More than fits in the rest of a file's last block.
            roles = "; ".join(f"CREATE ROLE {'r' * 50}{n}" for n in range(100))
            tables = "; ".join(f"CREATE TABLE t{n} AS SELECT 1" for n in range(40))
            for change in roles if CATALOG else tables, "GRANT SELECT ON t TO PUBLIC":
                assert await ask(c, 1, change) == []
            [[owner]] = await ask(c, 1, "SELECT owner FROM leasegrid.tablets WHERE table_name = '(catalog)'")
            c.stop()
        lost = [int(owner), *[i for i in (6, 5, 4) if i != int(owner)][:2]] if CATALOG else range(1, 6)
        for i in lost:
            shutil.rmtree(c.dir(i))
        for i in c.members:
            c.start(i)
        c.wait_healthy(5)
        said = cli("accept-loss", "--dir", c.dir(min(set(c.members) - set(lost))))[1]
        expected = "any of its latest changes and grants" if CATALOG else "may lack the map's last changes"
        return verdict(expected, said, expected in said)


sys.exit(asyncio.run(main()))
