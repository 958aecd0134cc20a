"""Three disks are lost with the log of an index, and the application goes on trying to insert into its table. Each try leaves
one more undecided commit. The code that `accept-loss` prints must be accepted all the same, and the table be in use again.
In the control the application has stopped."""

import asyncio
import itertools
import os
import re
import sys

from cluster import cli
from lib import ask, cluster, verdict

CONTROL = os.environ.get("CONTROL") == "1"
TABLES = [f"t{n}" for n in range(32)]


async def application(c, via, table):
    """Two inserts a second."""
    async with asyncio.TaskGroup() as group:
        for k in itertools.count(10):
            group.create_task(ask(c, via, f"INSERT INTO {table} VALUES ({k}, {k})", 5))
            await asyncio.sleep(0.5)


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1", 12) as c:
        for name in TABLES:
            made = f"CREATE TABLE {name} (k int PRIMARY KEY, v int); CREATE INDEX {name}_v ON {name} (v)"
            assert await ask(c, 1, f"{made}; INSERT INTO {name} VALUES (1, 1)") == []
        rows = await ask(c, 1, "SELECT table_name, owner, stores FROM leasegrid.tablets")
        tablets = {name: (int(owner), set(map(int, stores.strip("{}").split(",")))) for name, owner, stores in rows}

        def choices():
            for name in TABLES:
                owner, stores = tablets[f"{name}_v"]
                for others in itertools.combinations(sorted(stores - {owner}), 2):
                    lost = {owner, *others}
                    if all(len(lost & tablets[kept][1]) < 3 for kept in (name, "(catalog)")):
                        yield name, lost

        voters = {node["id"] for node in c.status(1)["nodes"] if node["voter"]}
        table, lost = next((name, lost) for name, lost in choices() if len(lost & voters) < 3)
        via = min(set(c.members) - lost)
        assert await ask(c, via, f"INSERT INTO {table} VALUES (2, 2)") == []
        c.kill(*lost)
        inserting = asyncio.create_task(application(c, via, table))
        await asyncio.sleep(6)
        if CONTROL:
            inserting.cancel()
        for _ in range(6):
            _, shown = await asyncio.to_thread(cli, "accept-loss", "--dir", c.dir(via))
            if not (codes := re.findall(r"--confirm (\w+)", shown)):
                break
            await asyncio.sleep(2)
            _, said = await asyncio.to_thread(cli, "accept-loss", "--dir", c.dir(via), "--confirm", codes[0])
            print(f"a list of {shown.count('  - ')} lines, confirmed:", said.strip().splitlines()[-1])
        print(shown[-600:])
        inserting.cancel()
        got = await ask(c, via, f"INSERT INTO {table} VALUES (3, 3) RETURNING k", 10)
        return verdict("the table is in use again", got, got == [["3"]])


sys.exit(asyncio.run(main()))
