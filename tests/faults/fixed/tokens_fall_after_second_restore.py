"""With every date and clock right, a restored cluster issues lower tokens than the cluster that the backup came
from. `restore` allows one hour for the leaps of the old cluster's clock, but a restore into that cluster itself
uses up exactly that hour. So: restore a dropped table in place; restart the cluster; lose it; restore the same
backup into a new one. Its tokens are below those already handed out."""

import asyncio
import os
import sys

from cluster import cli
from lib import PORT, ask, cluster, verdict

CONTROL = os.environ.get("CONTROL")
FLAGS = "--memory-mib 512 --row-cache-mib 16 --threads 1"


async def run(c, *statements):
    for sql in statements:
        assert not isinstance(got := await ask(c, 1, sql), str), (sql[:80], got)
    return got


async def main():
    with cluster(FLAGS, 6) as old, cluster(FLAGS, 6, PORT + 10) as new:
        await run(old, "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)")
        print(cli("backup", f"{old.root}/backup", "--url", old.url(1)))
        if not CONTROL:
            await run(old, "DROP TABLE t")
            print(cli("restore", f"{old.root}/backup", "--url", old.url(1)))
        await asyncio.sleep(3)
        old.kill(*old.members)
        for i in old.members:
            old.start(i)
        assert not (problems := old.wait_healthy(60)), problems
        [[before]] = await run(old, "SELECT lease_acquire('t', 1)")
        old.stop()
        print(cli("restore", "--trust-dates", f"{old.root}/backup", "--url", new.url(1)))
        [[after]] = await run(new, "SELECT lease_acquire('t', 1)")
        return verdict(f"a token above {before}", f"{after} ({int(after) - int(before):+})", int(after) > int(before))


sys.exit(asyncio.run(main()))
