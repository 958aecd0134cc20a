"""Nodes that restart 256 times during an outage make a tablet with intact disks count as lost, for good.

A store remembers its last 256 runs, and counts as wiped for a log that began before those. Five of eight nodes
crash in a loop (the shipped unit restarts a node every second, so this takes five minutes), while a client tries
one write. Then the loop ends, and all eight run on their own undamaged disks. The table never opens again, and
`accept-loss` offers to empty it."""

import asyncio
import os
import sys
import time

from cluster import cli
from lib import ask, cluster, connect, verdict

LOOPS = 100 if os.environ.get("CONTROL") else 258
CRASHING = 4, 5, 6, 7, 8


async def crash(c, nodes):
    """At most two run at a time, as when each lives for a small part of its second."""
    while nodes:
        i = nodes.pop()
        with open(f"{c.root}/node-{i}.log", errors="replace") as log:
            log.seek(0, 2)
            c.start(i)
            text, end = "", time.monotonic() + 5
            while "joined; SQL" not in text and time.monotonic() < end:
                await asyncio.sleep(0.003)
                text += log.read()
        c.kill(i)


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1") as c:
        for n in range(8):
            await ask(c, 1, f"CREATE TABLE t{n} (k int PRIMARY KEY); INSERT INTO t{n} SELECT generate_series(1, 100)")
        assert not c.wait_healthy(30)
        conns = [await connect(c, 1) for _ in range(8)]
        c.kill(*CRASHING)
        for n, conn in enumerate(conns):
            conn.send(f"INSERT INTO t{n} VALUES (0)")
        await asyncio.sleep(1)
        began = time.monotonic()
        for _ in range(LOOPS):
            nodes = list(CRASHING)
            await asyncio.gather(crash(c, nodes), crash(c, nodes))
        print(
            f"nodes {CRASHING} have each restarted {LOOPS} times, in {time.monotonic() - began:.0f} s; now they stay up"
        )
        for i in CRASHING:
            c.start(i)
        await asyncio.sleep(2)
        problems = c.wait_healthy(15)
        print("status:", problems or "healthy")
        if problems:
            print(cli("accept-loss", "--dir", c.dir(1))[1])
        got = await asyncio.gather(*(ask(c, 1, f"SELECT count(*) FROM t{n} WHERE k > 0", 5) for n in range(8)))
        return verdict("100 rows in each of 8 tables", got, got == [[["100"]]] * 8)


sys.exit(asyncio.run(main()))
