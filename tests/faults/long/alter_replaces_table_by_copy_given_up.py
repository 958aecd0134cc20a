"""Three disks of a larger cluster are lost while ALTER TABLE copies a table, which itself loses nothing, and `accept-loss` gives
up part of the copy. The table must keep every row.

In the control two disks are lost."""

import asyncio
import glob
import itertools
import os
import re
import shutil
import sys

from cluster import cli
from lib import ask, cluster, verdict

ROWS = 7000


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1 --segment-kib 64", 12) as c:
        assert await ask(c, 1, "CREATE TABLE t (k int PRIMARY KEY, v int)") == []
        assert await ask(c, 1, f"INSERT INTO t SELECT g, g FROM generate_series(1, {ROWS}) g") == []
        for n in range(4):  # so that the copy goes to other nodes than the table has
            assert await ask(c, 1, f"CREATE TABLE other{n} ()") == []
        assert await ask(c, 1, "CREATE SEQUENCE s") == []
        # One row is slow, as a large table is.
        slow = f"pg_sleep(CASE WHEN nextval('s') = {ROWS} THEN 45 ELSE 0 END)::text"
        change = asyncio.create_task(ask(c, 1, f"ALTER TABLE t ADD note text DEFAULT {slow}", 200))
        while await ask(c, 2, "SELECT pg_sequence_last_value('s')") != [[str(ROWS)]] and not change.done():
            await asyncio.sleep(0.5)
        assert not change.done(), change.result()
        await asyncio.sleep(3)

        # Three that share a segment of the copy, and that leave the catalog and the table alone.
        tablets = await ask(c, 2, "SELECT table_name, owner, stores FROM leasegrid.tablets")
        spared = [{*map(int, re.findall(r"\d+", s))} for name, _, s in tablets if name in ("t", "(catalog)")]
        spared.append({node["id"] for node in c.status(1)["nodes"] if node["voter"]})
        holders, [[storage]] = {}, await ask(c, 2, "SELECT leasegrid_storage('t')")
        for i in set(c.members) - {1} - {int(owner) for _, owner, _ in tablets}:
            for file in glob.glob(f"{c.dir(i)}/segments/*-*"):
                holders.setdefault(tuple(os.path.basename(file).split("-")[:2]), []).append(i)
        spared += [set(on) for (table, _), on in holders.items() if int(table, 16) in (1, int(storage.split()[0]))]
        threes = [three for nodes in holders.values() for three in itertools.combinations(nodes, 3)]
        lost = [three for three in threes if all(len(group & set(three)) < 3 for group in spared)][0]
        lost = lost[: 2 if os.environ.get("CONTROL") else 3]
        c.kill(*lost)
        for i in lost:
            shutil.rmtree(c.dir(i))
            c.start(i)
        await asyncio.to_thread(c.wait_healthy, 8)
        for code in re.findall(r"--confirm (\w+)", cli("accept-loss", "--dir", c.dir(1))[1]):
            print(cli("accept-loss", "--dir", c.dir(1), "--confirm", code)[1])

        print("ALTER TABLE ends with", await change or "success")
        print("status:", c.wait_healthy(10) or "healthy")
        got = await ask(c, 1, "SELECT count(*) FROM t")
        return verdict(ROWS, got, got == [[str(ROWS)]])


sys.exit(asyncio.run(main()))
