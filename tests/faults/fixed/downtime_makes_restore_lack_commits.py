"""`follow` is away for a while, and then the whole cluster is down. `restore --to` a moment before that lacks its commits.

With CONTROL=1 the cluster stays up meanwhile.
"""

import asyncio
import datetime
import os
import subprocess
import sys

from cluster import BIN, cli
from lib import ask, cluster, verdict


async def archive_all(c, archive: str) -> None:
    now = int((await ask(c, 1, "SELECT leasegrid_clock(0)"))[0][0])
    follow = subprocess.Popen([BIN, "archive", "follow", "--url", c.url(1), archive])
    try:
        async with asyncio.timeout(30):
            while "any moment" not in (said := cli("archive", "list", archive)[1]) or int(said.split()[-1][:-1]) < now:
                await asyncio.sleep(0.3)
    finally:
        follow.kill()
        follow.wait()


async def main() -> int:
    with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        archive = f"{c.root}/archive"
        assert await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY)") == []
        await archive_all(c, archive)
        await asyncio.sleep(1)
        assert await ask(c, 1, "INSERT INTO t SELECT generate_series(1, 100)") == []
        await asyncio.sleep(15)
        moment = datetime.datetime.now(datetime.UTC).isoformat(" ")
        await asyncio.sleep(5)
        if not os.environ.get("CONTROL"):
            c.stop()
        await asyncio.sleep(45)
        for node in c.members:
            c.start(node)
        assert not (problems := c.wait_healthy(60)), problems
        await archive_all(c, archive)
        code, said = cli("archive", "restore", "--url", c.url(1), archive, "--to", moment, "--table", "t", "--as", "u")
        print(said)
        got = "refused" if code else await ask(c, 1, "SELECT count(*) FROM u")
        return verdict(
            "the 100 rows that were saved 15 s before that moment, or a refusal", got, code or got == [["100"]]
        )


sys.exit(asyncio.run(main()))
