"""The administrator's password is replaced and reloaded, as docs/secrets.md describes. `archive follow` logs in anew
for each round, so it archives nothing more. It does not exit either, so no service manager restarts it.

With CONTROL=1 the nodes reload the same password.
"""

import asyncio
import os
import re
import signal
import subprocess
import sys

from cluster import BIN, Cluster, cli
from lib import ask, cluster, verdict


async def catches_up(c: Cluster, archive: str) -> bool:
    now = int((await ask(c, 1, "SELECT leasegrid_clock(0)"))[0][0])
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
            c.password += "" if os.environ.get("CONTROL") else "2"
            with open(f"{c.secrets}/password", "w") as file:
                file.write(c.password)
            for node in c.procs.values():
                node.send_signal(signal.SIGHUP)
            assert all(cli("check-secrets", "--dir", c.dir(i))[0] == 0 for i in c.members)
            got = "it archives" if await catches_up(c, archive) else "it has failed" if follow.poll() else "neither"
            return verdict("`follow` archives, or exits with an error", got, got != "neither")
        finally:
            follow.kill()
            follow.wait()


sys.exit(asyncio.run(main()))
