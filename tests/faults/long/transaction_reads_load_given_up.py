"""A transaction has loaded a table with COPY. Three disks of a larger cluster are lost, with some of those rows.
Each later statement of that transaction, and its commit, must fail or have every row, also after `accept-loss`.

In the control two disks are lost."""

import asyncio
import contextlib
import glob
import itertools
import os
import re
import shutil
import sys

from cluster import cli
from lib import ask, cluster, connect, verdict
from pg import PgError, _frame

ROWS = 300000
# Each should give ROWS.
READS = [
    "SELECT count(*) FROM t",
    "SELECT count(*) FROM t a JOIN t b USING (k)",
    f"SELECT count(*) FROM t WHERE k BETWEEN 0 AND {ROWS}",
    f"SELECT count(*) * 1000 FROM t WHERE k IN ({', '.join(map(str, range(0, ROWS, 1000)))})",
    "SELECT count(*) * 1000 FROM (SELECT k FROM t WHERE k % 1000 = 0 FOR UPDATE) locked",
]


async def read(conn, sql):
    await conn.q("SAVEPOINT before")
    try:
        return await conn.one(sql)
    except PgError as error:
        print(error)
        await conn.q("ROLLBACK TO before")
        return None


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1", 12) as c:
        assert await ask(c, 1, "CREATE TABLE t (k int PRIMARY KEY, v int)") == []
        for n in range(4):  # so that the load goes to other nodes than the table has
            assert await ask(c, 1, f"CREATE TABLE other{n} ()") == []
        conn = await connect(c, 1)
        await conn.q("SET idle_in_transaction_session_timeout = 0; BEGIN")
        conn.send("COPY t FROM STDIN")
        assert (await conn._next())[0] == b"G"
        for at in range(0, ROWS, 5000):
            conn.w.write(_frame(b"d", b"".join(b"%d\t%d\n" % (k, k) for k in range(at, at + 5000))))
        conn.w.write(_frame(b"c", b""))
        assert [(await conn._next())[0] for _ in range(2)] == [b"C", b"Z"]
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

        got = [await read(conn, sql) for sql in READS]
        assert None in got or len(lost) == 2, "nothing was lost"
        with contextlib.suppress(PgError):
            await conn.q("COMMIT")
            got.append((await ask(c, 1, READS[0]))[0][0])
        return verdict(f"{ROWS} or an error each time", got, set(got) <= {str(ROWS), None})


sys.exit(asyncio.run(main()))
