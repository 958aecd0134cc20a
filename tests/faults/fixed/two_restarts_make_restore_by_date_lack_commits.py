"""While `follow` is away, the whole cluster restarts twice: at once, and then after a longer outage. Between the two it
saves rows. `restore --to` a date 7 s after that commit must have them, or refuse.

With CONTROL=1 there is no first restart."""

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


async def restart(c, seconds: int) -> None:
    c.stop()
    await asyncio.sleep(seconds)
    for node in c.members:
        c.start(node)
    assert not (problems := c.wait_healthy(60)), problems


async def main() -> int:
    with cluster("--memory-mib 256 --row-cache-mib 16 --threads 1", 6) as c:
        archive = f"{c.root}/archive"
        assert await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY)") == []
        await archive_all(c, archive)
        if not os.environ.get("CONTROL"):
            await restart(c, 0)
        assert await ask(c, 1, "INSERT INTO t SELECT generate_series(1, 100)") == []
        await asyncio.sleep(7)
        moment = datetime.datetime.now(datetime.UTC).isoformat(" ")
        await restart(c, 35)
        await archive_all(c, archive)
        code, said = cli("archive", "restore", "--url", c.url(1), archive, "--to", moment, "--table", "t", "--as", "u")
        print(said)
        assert not code or "cannot tell which commits came before that date" in said, said
        got = "refused" if code else await ask(c, 1, "SELECT count(*) FROM u")
        return verdict("the 100 rows that were saved 7 s earlier, or a refusal", got, code or got == [["100"]])


sys.exit(asyncio.run(main()))
