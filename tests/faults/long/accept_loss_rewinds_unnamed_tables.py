"""Two voters go down, rows are added to tables that exist already, and the other three voters then lose their copies of
the map. Tablets have reopened their logs meanwhile, which the two old copies do not show. `accept-loss` must keep every row.

In the control the two voters stay up, so their maps are not old."""

import asyncio
import os
import shutil
import sys

from lib import ask, cluster, verdict
from loss import accept_loss

TABLES = [f"t{n}" for n in range(16)]


def voters(c):
    return [node["id"] for node in c.status(16)["nodes"] if node["voter"]]


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1", 16) as c:
        for name in TABLES:
            assert await ask(c, 16, f"CREATE TABLE {name} (k int PRIMARY KEY); INSERT INTO {name} VALUES (1)") == []
        await asyncio.sleep(3)
        five, leader = voters(c), c.status(16)["leader"]
        behind = [i for i in five if i != leader][:2]
        if os.environ.get("CONTROL") != "1":
            c.kill(*behind)
        added = await asyncio.gather(*(ask(c, 16, f"INSERT INTO {name} VALUES (2)") for name in TABLES))
        assert added == [[] for _ in TABLES], added
        assert voters(c) == five, "the voters were replaced too soon"
        c.stop()
        # Only control's files go, so that no tablet has a loss of its own.
        for i in set(five) - set(behind):
            shutil.rmtree(f"{c.dir(i)}/control")
        for i in c.members:
            c.start(i)
        for _ in range(60):
            if "accept-loss" in str(c.status(16)["problems"]):
                break
            await asyncio.sleep(0.5)
        print(accept_loss(c, 16))
        got = await asyncio.gather(*(ask(c, 16, f"SELECT count(*) FROM {name}", 15) for name in TABLES))
        short = {name: rows for name, rows in zip(TABLES, got, strict=True) if rows != [["2"]]}
        print("problems:", c.status(16)["problems"])
        return verdict("2 rows in each table", short, not short)


sys.exit(asyncio.run(main()))
