"""A cold start can go on from the stale logs of former voters, and the stores then delete every table made since.

Voters that were replaced keep their old Raft log, and nothing ever repairs it, so damage to it stays after `status`
is healthy. A cold start follows the longest log among the nodes that answer, and waits only for the voters that
this log names. If those come up first, they elect a leader for the old map, though each of them knows that the
voters have changed. The real voters, three of which have the true map intact, then join that leader. No more than
two nodes are ever bad between two healthy states."""

import asyncio
import glob
import os
import shutil
import sys

from lib import ask, cluster, verdict

CONTROL = bool(os.environ.get("CONTROL"))


def voters(c):
    return [n["id"] for n in c.status(c.running()[-1])["nodes"] if n["voter"]]


async def until_replaced(c, *nodes):
    while not (now := voters(c)) or set(nodes) & set(now):
        await asyncio.sleep(0.5)


async def healthy(c, step):
    await asyncio.sleep(1)
    assert not (problems := c.wait_healthy(60)), problems
    print(f"{step}: healthy, and the voters are {voters(c)}")


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8") as c:
        await healthy(c, "founded")
        early = os.path.getsize(f"{c.dir(3)}/control/journal")

        c.kill(1, 2)
        await until_replaced(c, 1, 2)
        c.start(1), c.start(2)
        await healthy(c, "nodes 1 and 2 were down for some seconds")

        c.kill(3)
        await until_replaced(c, 3)
        if not CONTROL:
            with open(f"{c.dir(3)}/control/journal", "r+b") as file:
                file.seek(early + 10)
                byte = file.read(1)[0]
                file.seek(early + 10)
                file.write(bytes([byte ^ 1]))
        c.start(3)
        await healthy(c, "node 3 was down, and came back" + ("" if CONTROL else " with one flipped bit"))
        assert voters(c) == [4, 5, 6, 7, 8], "the voters are not those that this script expects"

        assert await ask(c, 8, "CREATE TABLE t (k int PRIMARY KEY, v text)") == []
        assert await ask(c, 8, "INSERT INTO t SELECT g, md5(g::text) FROM generate_series(1, 20000) g") == []

        def files():
            return [
                f
                for f in glob.glob(f"{c.root}/node-*/segments/*")
                if os.path.getsize(f) > 50_000 and not f.endswith(".new")
            ]

        while len(files()) < 6:
            await asyncio.sleep(1)
        await healthy(c, "a table has 20,000 rows")

        c.kill(*c.members)
        shutil.rmtree(c.dir(4)), shutil.rmtree(c.dir(5))
        print(
            f"all nodes are killed, 4 and 5 are wiped, and the table has {len(files())} shard files left. They start in order, 1 s apart"
        )
        for i in c.members:
            c.start(i)
            await asyncio.sleep(1 if i != 5 else 2)
        problems = c.wait_healthy(25)
        got = await ask(c, 8, "SELECT count(*), sum(length(v)) FROM t", 10)
        print(
            f"status: {problems or 'healthy'}; the voters are {voters(c)}; the table has {len(files())} shard files left"
        )
        return verdict([["20000", "640000"]], got, got == [["20000", "640000"]])


sys.exit(asyncio.run(main()))
