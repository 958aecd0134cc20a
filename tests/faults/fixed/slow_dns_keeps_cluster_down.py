"""Peers are given by name, and the cluster restarts. It must come back though each lookup takes 5 s, as when the first
name server is down; though the nodes have moved as well; and though no lookup is answered. In the control each takes 1 s."""

import asyncio
import os
import sys

from lib import ask, verdict
from names import named_cluster

CASES = {"slow": (5, "127.0.0.1"), "slow, and moved": (5, "127.0.0.2"), "silent": (30, "")}
if os.environ.get("CONTROL"):
    CASES = {"control": (1, "127.0.0.1")}


async def main(c):
    assert await ask(c, 1, "CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1)") == []
    got = {}
    for case, answer in CASES.items():
        c.kill(*c.members)
        for i in c.members:
            c.answer(i, *answer)
        for i in c.members:
            c.start(i)
        got[case] = c.wait_healthy(45) or await ask(c, 1, "SELECT k FROM t", 10)
    return verdict("the row, each time", got, all(rows == [["1"]] for rows in got.values()))


with named_cluster() as c:
    sys.exit(asyncio.run(main(c)))
