"""A node dies during the COMMIT of a TRUNCATE, which the owners then finish, and the table is filled anew. When the catalog's disks are
lost later, the table must have its new rows after `accept-loss`. In the control the node dies just after it has answered."""

import asyncio
import itertools
import os
import signal
import sys

from lib import ask, cluster, connect, verdict
from loss import accept_loss

CONTROL = os.environ.get("CONTROL") == "1"
TABLES = [f"t{n}" for n in range(13)]


async def tablets(c):
    rows = await ask(c, 1, "SELECT table_name, owner, stores FROM leasegrid.tablets")
    return {name: (int(owner), set(map(int, stores.strip("{}").split(",")))) for name, owner, stores in rows}


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1", 12) as c:
        for name in TABLES:
            assert await ask(c, 1, f"CREATE TABLE {name} (k text PRIMARY KEY); INSERT INTO {name} VALUES ('old')") == []
        before = await tablets(c)
        keeper, group = before["(catalog)"]
        gateway = max(set(c.members) - group - {1})
        table = next(name for name in TABLES if before[name][0] not in group | {1, gateway})
        conn = await connect(c, gateway)
        await conn.q(f"BEGIN; TRUNCATE {table}")
        # A change first waits for each node that may trust its catalog, and the paused one must not be among them.
        await asyncio.sleep(5)
        # A short pause, so that the kill falls inside the commit.
        c.signal(before[table][0], signal.SIGSTOP)
        commit = asyncio.ensure_future(conn.q("COMMIT"))
        await asyncio.sleep(0.4)
        if not CONTROL:
            c.kill(gateway)
        c.signal(before[table][0], signal.SIGCONT)
        print("COMMIT:", await asyncio.gather(commit, return_exceptions=True))
        c.kill(gateway)
        c.start(gateway)
        await asyncio.sleep(5)
        assert await ask(c, 1, f"INSERT INTO {table} VALUES ('new')") == []
        assert await ask(c, 1, f"TABLE {table}") == [["new"]], "the TRUNCATE was meant to commit"
        await asyncio.sleep(10)
        assert not (problems := c.wait_healthy(60)), problems

        now, voters = await tablets(c), {node["id"] for node in c.status(1)["nodes"] if node["voter"]}
        keeper, group = now["(catalog)"]
        choices = [{keeper, *others} for others in itertools.combinations(sorted(group - {keeper}), 4)]

        def spares(lost):
            return (now[table][0] not in lost, before[table][0] not in lost)

        lost = max((lost for lost in choices if len(lost & voters) < 3), key=spares)
        c.kill(*lost)
        await asyncio.sleep(5)
        via = min(set(c.members) - lost)
        print(said := accept_loss(c, via))
        got = await ask(c, via, f"TABLE {table}", 10)
        assert "Given up" in said and now[table][0] not in lost, "the catalog was meant to be lost, and not the table"
        return verdict(f"{table} has its new row", got, got == [["new"]])


sys.exit(asyncio.run(main()))
