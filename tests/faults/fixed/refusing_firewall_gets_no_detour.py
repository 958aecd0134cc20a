"""A firewall refuses the connections between a client's node and a table's owner, while both reach all others. Writes should go
through another node, as they do where it drops the packets (CONTROL=1). Needs root and a network of its own."""

import asyncio
import os
import subprocess
import sys

import firewall
from lib import PORT, ask, cluster, verdict


def refuse(pairs):
    for a, b in pairs:
        rule = f"add rule ip t i ct mark {a} tcp dport {PORT + 30 + b} reject with tcp reset"
        subprocess.run(["nft", rule], check=True)


async def main():
    firewall.install()
    with cluster("--memory-mib 256 --row-cache-mib 16 --threads 1") as c:
        assert await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY)") == []
        [[owner]] = await ask(c, 1, "SELECT owner FROM leasegrid.tablets WHERE table_name = 't'")
        owner, gateway = int(owner), 7 if owner == "8" else 8
        (firewall.cut if os.environ.get("CONTROL") else refuse)([(gateway, owner), (owner, gateway)])
        await asyncio.sleep(5)
        got = await ask(c, gateway, "INSERT INTO t VALUES (1) RETURNING id", limit=10)
        return verdict([["1"]], got, got == [["1"]])


sys.exit(asyncio.run(main()))
