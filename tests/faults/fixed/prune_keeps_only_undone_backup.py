"""`archive follow` is paused while backup 2 is taken, and the cluster is put back on disks from before that backup.
The chain rightly goes on from backup 1. `prune --keep 1` deletes that one, so no commit since can be restored, while
`list` offers "any moment" and `verify` passes.

With CONTROL=1 nothing is pruned.
"""

import asyncio
import os
import re
import shutil
import signal
import subprocess
import sys

from cluster import BIN, Cluster, cli
from lib import ask, cluster, verdict


async def catch_up(c: Cluster, archive: str) -> None:
    now = int((await ask(c, 1, "SELECT leasegrid_clock(0)"))[0][0])
    for _ in range(300):
        found = re.search(r"any moment.*clock (\d+)", cli("archive", "list", archive)[1])
        if found and int(found[1]) > now:
            return
        await asyncio.sleep(0.2)
    raise AssertionError("the archive does not catch up")


def restart(c: Cluster) -> None:
    for i in c.members:
        c.start(i)
    assert not (problems := c.wait_healthy(60)), problems


async def main() -> int:
    with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        archive, url = f"{c.root}/archive", f"--url={c.url(1)}"
        assert await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)") == []
        follow = subprocess.Popen([BIN, "archive", "follow", archive, url])
        try:
            await catch_up(c, archive)
            await asyncio.sleep(0.5)
            follow.send_signal(signal.SIGSTOP)
            c.stop()
            for i in c.members:
                shutil.copytree(c.dir(i), c.dir(i) + "-old")
            restart(c)
            assert await ask(c, 1, "INSERT INTO t VALUES (2)") == []
            assert (said := cli("archive", "backup", archive, url))[0] == 0, said
            undone = int((await ask(c, 1, "SELECT leasegrid_clock(0)"))[0][0])
            c.stop()
            for i in c.members:
                shutil.rmtree(c.dir(i))
                os.rename(c.dir(i) + "-old", c.dir(i))
            restart(c)
            follow.send_signal(signal.SIGCONT)
            for _ in range(60):
                if int((await ask(c, 1, "SELECT leasegrid_clock(0)"))[0][0]) > undone:
                    break
                await asyncio.sleep(1)
            assert await ask(c, 1, "INSERT INTO t VALUES (3)") == []
            await catch_up(c, archive)
            if not os.environ.get("CONTROL"):
                print(cli("archive", "prune", archive, "--keep", 1)[1])
            await catch_up(c, archive)
            print(cli("archive", "list", archive)[1], cli("archive", "verify", archive)[1])
            print(cli("archive", "restore", archive, url, "--table", "t", "--as", "copy")[1])
            got = await ask(c, 1, "SELECT * FROM copy ORDER BY 1")
            return verdict([["1"], ["3"]], got, got == [["1"], ["3"]])
        finally:
            follow.kill()
            follow.wait()


sys.exit(asyncio.run(main()))
