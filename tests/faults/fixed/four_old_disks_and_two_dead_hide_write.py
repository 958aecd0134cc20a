"""Six stores have a write. Four come back on older copies of their disks, and two stay dead. That is past the promise,
but the write vanishes with no error. In the control the four keep their disks."""

import asyncio
import os
import shutil
import signal
import sys

from lib import ask, cluster, connect, verdict

CONTROL = os.environ.get("CONTROL") == "1"


async def main(c):
    assert await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)") == []
    owner = int((await ask(c, 1, "SELECT owner FROM leasegrid.tablets WHERE table_name = 't'"))[0][0])
    # A cold start needs every voter, so none is among the dead.
    living = sorted(c.status(1)["nodes"], key=lambda node: not node["voter"])[:6]
    living = sorted((node["id"] for node in living), key=lambda i: i == owner)
    late, old = living[:2], living[2:]
    db = await connect(c, owner)
    await asyncio.sleep(1)
    for i in old:
        shutil.copytree(c.dir(i), f"{c.dir(i)}.old", ignore=shutil.ignore_patterns("*.sock"))
    await db.q("SELECT n FROM t WHERE id = 1")
    for i in late:
        c.signal(i, signal.SIGSTOP)
    await db.q("UPDATE t SET n = 1 WHERE id = 1")
    c.stop()
    for i in [] if CONTROL else old:
        shutil.rmtree(c.dir(i))
        os.rename(f"{c.dir(i)}.old", c.dir(i))
    for i in late + old:
        c.start(i)
    got = await ask(c, old[0], "SELECT n FROM t WHERE id = 1", 20)
    print("status:", c.status(old[0])["problems"])
    for i in set(c.members) - {*living}:
        c.start(i)
    c.wait_healthy(10)
    later = await ask(c, old[0], "SELECT n FROM t WHERE id = 1", 10)
    return verdict("1, or no answer", (got, later), [["0"]] not in (got, later))


with cluster("--memory-mib 256 --row-cache-mib 16", 8) as c:
    sys.exit(asyncio.run(main(c)))
