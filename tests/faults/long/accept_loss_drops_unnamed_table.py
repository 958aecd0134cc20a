"""Tables and an index are made while two voters are down, and the other three then lose their disks. `accept-loss` went
on from the two old copies of the map, and said that nothing was lost. But those tables' rows were gone, and they and
the indexed table failed every statement for good, `DROP TABLE` too.

In the control the two voters are up, and so have it all in their maps."""

import asyncio
import os
import re
import shutil
import sys

from cluster import cli
from lib import ask, cluster, verdict

CONTROL = os.environ.get("CONTROL") == "1"
TABLES = {"kept": "100", "emptied": "200", "late": "100", "dropped": "100"}


def accept_loss(c):
    """All that it says, when each of its questions is answered with yes."""
    said, confirm = "", []
    for _ in range(8):
        status, out = cli("accept-loss", "--dir", c.dir(c.members[-1]), *confirm, timeout=40)
        said += out
        if status == 0:
            break
        confirm = [word for code in re.findall(r"--confirm (\w+)", out) for word in ("--confirm", code)]
    return said


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1", 16) as c:
        rows = "SELECT g AS k, g AS v FROM generate_series(1, 100) g"
        assert await ask(c, 16, f"CREATE TABLE kept AS {rows}; CREATE TABLE emptied AS {rows}") == []
        await asyncio.sleep(3)
        status = c.status(16)
        voters = [node["id"] for node in status["nodes"] if node["voter"]]
        behind = [i for i in voters if i != status["leader"]][:2]
        if not CONTROL:
            c.kill(*behind)
        changes = f"""CREATE TABLE late AS {rows}; CREATE UNIQUE INDEX ON late (v); CREATE TABLE dropped AS {rows};
            CREATE UNIQUE INDEX ON kept (v); TRUNCATE emptied; INSERT INTO emptied SELECT generate_series(1, 200)"""
        assert await ask(c, 16, changes) == []
        c.stop()
        # Only control's files go, so that no tablet has a loss of its own.
        for i in set(voters) - set(behind):
            shutil.rmtree(f"{c.dir(i)}/control")
        for i in c.members:
            c.start(i)
        while "accept-loss" not in str(c.status(16)["problems"]):
            await asyncio.sleep(0.5)
        print(said := accept_loss(c))
        expected = [[["0" if f'table "{name}": all keys' in said else count]] for name, count in TABLES.items()]
        got = [await ask(c, 16, f"SELECT count(*) FROM {name}", 15) for name in TABLES]
        uses = {
            "SELECT k FROM kept WHERE v = 7": [["7"]],
            "INSERT INTO late VALUES (0, 0); SELECT k FROM late WHERE v = 0": [["0"]],
            "DROP TABLE dropped": [],
        }
        expected += uses.values()
        got += [await ask(c, 16, sql, 15) for sql in uses]
        return verdict(expected, got, got == expected)


sys.exit(asyncio.run(main()))
