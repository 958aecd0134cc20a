"""Every node is replaced by adding a new one and removing it. `archive follow` knows only the nodes of its start,
so it archives nothing more. It does not exit either, so no service manager restarts it.

With CONTROL=1 one of the first nodes stays.
"""

import asyncio
import os
import re
import subprocess
import sys

from cluster import BIN, Cluster, cli
from lib import ask, cluster, verdict


async def catches_up(c: Cluster, archive: str) -> bool:
    now = int((await ask(c, c.members[0], "SELECT leasegrid_clock(0)"))[0][0])
    for _ in range(40):
        found = re.search(r"any moment.*clock (\d+)", cli("archive", "list", archive)[1])
        if found and int(found[1]) > now:
            return True
        await asyncio.sleep(0.5)
    return False


async def main() -> int:
    with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        archive = f"{c.root}/archive"
        follow = subprocess.Popen([BIN, "archive", "follow", archive, f"--url={c.url(1)}"])
        try:
            assert await catches_up(c, archive)
            founders = list(c.members)
            for i in range(7, 13):
                c.members.append(i)
                c.start(i)
            assert not (problems := c.wait_healthy(60)), problems
            for i in founders[1:] if os.environ.get("CONTROL") else founders:
                assert (said := cli("remove", i, "--dir", c.dir(7)))[0] == 0, said
                c.members.remove(i)
                c.kill(i)
            got = "it archives" if await catches_up(c, archive) else "it has failed" if follow.poll() else "neither"
            return verdict("`follow` archives, or exits with an error", got, got != "neither")
        finally:
            follow.kill()
            follow.wait()


sys.exit(asyncio.run(main()))
