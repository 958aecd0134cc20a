"""Tokens are issued while `archive follow` is away, and the cluster is then put back on disks from before the archive's
end. `archive restore` rightly refuses, until `follow` has started again. Then it succeeds, and tokens fall.

With CONTROL=1 `follow` does not start again.
"""

import asyncio
import os
import re
import shutil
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


async def follow(c: Cluster, archive: str) -> None:
    with subprocess.Popen([BIN, "archive", "follow", archive, f"--url={c.url(1)}"]) as command:
        try:
            await catch_up(c, archive)
            await asyncio.sleep(2)
        finally:
            command.kill()


async def main() -> int:
    with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        archive, acquire = f"{c.root}/archive", "SELECT lease_acquire('t', 1)"
        assert await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)") == []
        await follow(c, archive)
        c.stop()
        for i in c.members:
            shutil.copytree(c.dir(i), c.dir(i) + "-old")
        restart(c)
        await follow(c, archive)
        await asyncio.sleep(25)
        before = int((await ask(c, 1, acquire))[0][0])
        c.stop()
        for i in c.members:
            shutil.rmtree(c.dir(i))
            os.rename(c.dir(i) + "-old", c.dir(i))
        restart(c)
        if not os.environ.get("CONTROL"):
            await follow(c, archive)
        assert await ask(c, 1, "DROP TABLE t") == []
        code, said = cli("archive", "restore", archive, f"--url={c.url(1)}")
        print(said)
        if code:
            return verdict("a higher token, or a refusal", "a refusal", "--highest-token" in said)
        after = int((await ask(c, 1, acquire))[0][0])
        return verdict(f"a token above {before}, or a refusal", after, after > before)


sys.exit(asyncio.run(main()))
