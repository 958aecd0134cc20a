"""0.2.0 stored `DEFAULT N'new'` as text that it could not read. That default works after an upgrade, and after a restore."""

import asyncio
import os
import sys

import cluster as harness
from lib import PORT, ask, cluster, verdict

OLD, NEW = os.environ["LEASEGRID_V2"], harness.BIN
INSERT = "INSERT INTO t VALUES (1) RETURNING status"


async def main():
    harness.BIN = OLD
    with cluster(nodes=6) as c:
        assert await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY, status text DEFAULT N'new')") == []
        assert harness.cli("backup", f"{c.root}/backup", "--url", c.url(1))[0] == 0
        c.stop()
        harness.BIN = NEW
        for i in c.members:
            c.start(i)
        assert not (problems := c.wait_healthy(60)), problems
        with cluster(nodes=6, port=PORT + 10) as fresh:
            harness.cli("restore", "--trust-dates", f"{c.root}/backup", "--url", fresh.url(1))
            got = [await ask(own, 1, INSERT) for own in (c, fresh)]
        return verdict("'new' twice", got, got == [[["new"]]] * 2)


sys.exit(asyncio.run(main()))
