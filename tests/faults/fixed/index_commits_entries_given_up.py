"""Three disks of a larger cluster are lost while CREATE INDEX waits for a table's lease, and `accept-loss` gives up the entries
that it has stored so far. No read may then miss rows by that index.

In the control two disks are lost."""

import asyncio
import glob
import itertools
import os
import re
import shutil
import sys

from cluster import cli
from lib import ask, cluster, connect, verdict
from loss import until_lost

ROWS = 20000


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1", 12) as c:
        assert await ask(c, 1, "CREATE TABLE t (k int PRIMARY KEY, v int)") == []
        assert await ask(c, 1, f"INSERT INTO t SELECT g, g FROM generate_series(1, {ROWS}) g") == []
        for n in range(4):  # so that the index goes to other nodes than the table has
            assert await ask(c, 1, f"CREATE TABLE other{n} ()") == []
        holder = await connect(c, 1)
        await holder.q("SELECT lease_acquire('t', 1, ttl => '200s')")
        build = asyncio.create_task(ask(c, 1, "CREATE UNIQUE INDEX ON t (v)", 200))
        await asyncio.sleep(5)

        # Three that share a segment of the index, and that leave the catalog and the table alone.
        tablets = await ask(c, 2, "SELECT table_name, owner, stores FROM leasegrid.tablets")
        spared = [{*map(int, re.findall(r"\d+", s))} for name, _, s in tablets if name in ("t", "(catalog)")]
        spared.append({node["id"] for node in c.status(1)["nodes"] if node["voter"]})
        holders = {}
        for i in set(c.members) - {1} - {int(owner) for _, owner, _ in tablets}:
            for file in glob.glob(f"{c.dir(i)}/segments/*"):
                holders.setdefault(os.path.basename(file).split("-")[1], []).append(i)
        threes = [three for nodes in holders.values() for three in itertools.combinations(nodes, 3)]
        threes = [three for three in threes if all(len(group & set(three)) < 3 for group in spared)]
        if not threes:
            return None
        lost = threes[0][: 2 if os.environ.get("CONTROL") else 3]
        c.kill(*lost)
        for i in lost:
            shutil.rmtree(c.dir(i))
            c.start(i)
        await asyncio.to_thread(c.wait_healthy, 8)
        for code in re.findall(r"--confirm (\w+)", cli("accept-loss", "--dir", c.dir(1))[1]):
            print(cli("accept-loss", "--dir", c.dir(1), "--confirm", code)[1])

        await holder.q("SELECT lease_release()")
        print("CREATE INDEX ends with", await build or "success")
        print("status:", c.wait_healthy(10) or "healthy")
        got = [await ask(c, 1, f"SELECT count(*) FROM t WHERE {v} IN (5, 5000, 15000)") for v in ("v + 0", "v")]
        return verdict("3 rows by a scan, and 3 by the index", got, got == [[["3"]]] * 2)


sys.exit(until_lost(main))
