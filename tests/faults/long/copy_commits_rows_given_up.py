"""Three disks of a larger cluster are lost while a large COPY into an empty table is under way, and `accept-loss` gives up
some of the rows that it has stored so far. The COPY must fail, or the table have every row.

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
from pg import _frame

ROWS = 300000


def send(conn, keys):
    for at in range(0, len(keys), 5000):
        conn.w.write(_frame(b"d", b"".join(b"%d\t%d\n" % (k, k) for k in keys[at : at + 5000])))


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1 --segment-kib 4096", 12) as c:
        assert await ask(c, 1, "CREATE TABLE t (k int PRIMARY KEY, v int)") == []
        for n in range(4):  # so that the load goes to other nodes than the table has
            assert await ask(c, 1, f"CREATE TABLE other{n} ()") == []
        conn = await connect(c, 1)
        conn.send("COPY t FROM STDIN")
        assert (await conn._next())[0] == b"G"
        send(conn, range(ROWS - 1000))
        await asyncio.sleep(5)

        # Three that share a segment of the load, and that leave the catalog and the table's old storage alone.
        tablets = await ask(c, 2, "SELECT table_name, owner, stores FROM leasegrid.tablets")
        spared = [{*map(int, re.findall(r"\d+", s))} for name, _, s in tablets if name in ("t", "(catalog)")]
        spared.append({node["id"] for node in c.status(1)["nodes"] if node["voter"]})
        holders = {}
        for i in set(c.members) - {1} - {int(owner) for _, owner, _ in tablets}:
            for file in glob.glob(f"{c.dir(i)}/segments/*"):
                holders.setdefault(os.path.basename(file).split("-")[1], []).append(i)
        threes = [three for nodes in holders.values() for three in itertools.combinations(nodes, 3)]
        lost = [three for three in threes if all(len(group & set(three)) < 3 for group in spared)][0]
        lost = lost[: 2 if os.environ.get("CONTROL") else 3]
        c.kill(*lost)
        for i in lost:
            shutil.rmtree(c.dir(i))
            c.start(i)
        c.wait_healthy(8)
        for code in re.findall(r"--confirm (\w+)", cli("accept-loss", "--dir", c.dir(1))[1]):
            print(cli("accept-loss", "--dir", c.dir(1), "--confirm", code)[1])

        send(conn, range(-1000, 0))  # Rows in key order would be refused now.
        conn.w.write(_frame(b"c", b""))
        kind, body = await conn._next()
        print("COPY ends with", body)
        expected = [[str(ROWS if kind == b"C" else 0)]]
        got = await ask(c, 1, "SELECT count(*) FROM t")
        print("status:", c.wait_healthy(10) or "healthy")
        return verdict(expected, got, got == expected)


sys.exit(asyncio.run(main()))
