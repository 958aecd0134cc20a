"""All machines are put back to an old disk image, and the newest backup is restored on top. The cluster's id is the
backup's, so `restore` makes no leap, though this cluster has forgotten the tokens that it issued after the backup.
07e257a leapt an hour."""

import asyncio
import os
import shutil
import subprocess
import sys

from cluster import cli
from lib import ask, cluster, verdict

CONTROL = os.environ.get("CONTROL")  # The disks stay.


def start(c):
    for i in c.members:
        c.start(i)
    assert not (problems := c.wait_healthy(60)), problems


async def token(c):
    return int((await ask(c, 1, "SELECT lease_acquire('t', 1)"))[0][0])


async def main():
    with cluster("--memory-mib 512 --row-cache-mib 32", 6) as c:
        c.stop()
        for i in c.members:
            subprocess.run(["cp", "-a", c.dir(i), c.dir(i) + ".image"], check=True)
        start(c)
        assert await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)") == []
        assert cli("backup", f"{c.root}/backup", "--url", c.url(1))[0] == 0
        await asyncio.sleep(5)
        last = await token(c)
        c.stop()
        for i in [] if CONTROL else c.members:
            shutil.rmtree(c.dir(i))
            os.rename(c.dir(i) + ".image", c.dir(i))
        start(c)
        assert await ask(c, 1, "DROP TABLE IF EXISTS t") == []
        restore = "restore", f"{c.root}/backup", "--url", c.url(1)
        code, said = cli(*restore)
        print(said)
        if code:
            assert "--trust-dates" in said, said
            assert "42P01" in (left := await ask(c, 1, "SELECT * FROM t")), left
            assert (said := cli(*restore, "--trust-dates"))[0] == 0, said
        got = await token(c)
        return verdict(f"a token above {last}", got, got > last)


sys.exit(asyncio.run(main()))
