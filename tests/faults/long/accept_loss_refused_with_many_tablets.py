"""With a few dozen tablets on each node, `accept-loss` cannot be used at all after three nodes are lost.

It needs every tablet to say what it has lost, and a tablet that is stuck on a write can say so only after control
gives it a new epoch. Control does that for at most 16 tablets of an owner at a time, and counts those that cannot
open among them. They never open, so the rest never get their turn, and the command fails every time with "tablets
cannot say what they have lost". Nor can the three nodes be removed, so the cluster has no documented way to go on."""

import asyncio
import os
import sys
from itertools import combinations

from cluster import cli
from lib import ask, cluster, connect, verdict

TABLES = 120 if os.environ.get("CONTROL") else 720


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8", 12) as c:
        for first in range(0, TABLES, 40):
            assert [] == await ask(
                c, 1, ";".join(f"CREATE TABLE t{n} (k int PRIMARY KEY)" for n in range(first, first + 40))
            )
        assert not c.wait_healthy(30)
        catalog = (await ask(c, 1, "SELECT stores FROM leasegrid.tablets"))[0][0].strip("{}").split(",")
        voters = {node["id"] for node in c.status(1)["nodes"] if node["voter"]}
        # The catalog must survive, and so must control: without three of its voters the command rightly refuses.
        triples = combinations(sorted(c.members, key=lambda i: str(i) in catalog), 3)
        lost = next(triple for triple in triples if not voters.issuperset(triple))
        via = next(i for i in c.members if i not in lost)
        clients = [await connect(c, via) for _ in range(TABLES)]
        c.kill(*lost)
        for n, client in enumerate(clients):
            client.send(f"INSERT INTO t{n} VALUES (1)")
        print(
            f"{TABLES // 12} tablets on each of 12 nodes; nodes {lost} are lost, and a client tries one write to each table"
        )
        await asyncio.sleep(5)
        [client.close() for client in clients]
        for _ in range(3):
            code, shown = cli("accept-loss", "--dir", c.dir(via))
            print(shown.splitlines()[-1])
            if "--confirm" in shown:
                return verdict("a list of the lost tables, and a code", "both", True)
        print("status:", c.status(via)["problems"])
        print("remove:", cli("remove", lost[0], "--no-wait", "--dir", c.dir(via))[1].splitlines()[0])
        return verdict("a list of the lost tables, and a code", shown.strip(), False)


sys.exit(asyncio.run(main()))
