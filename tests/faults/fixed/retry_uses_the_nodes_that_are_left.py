"""A join that has lost its workers four times still has some on the other nodes. It never ends, and the script counts
their processor time."""

import asyncio
import sys
import time

from lib import cluster, connect, query_ticks, verdict

ENDLESS = """SET leasegrid.workers = 8;
    SELECT count(*) FROM generate_series(1, 100000000000) a JOIN generate_series(1, 10) b ON a + b < 0"""
BYSTANDERS = [2, 3, 4]


async def comes_to_work(c, nodes):
    """Whether one of the nodes soon spends a fifth of a second on large queries."""
    before, deadline = [query_ticks(c, node) for node in nodes], time.monotonic() + 90
    while all(query_ticks(c, node) < ticks + 20 for node, ticks in zip(nodes, before, strict=True)):
        if time.monotonic() > deadline:
            return False
        await asyncio.sleep(0.1)
    return True


async def main(c):
    (client := await connect(c, 1)).send(ENDLESS)
    losses = 0
    while await comes_to_work(c, BYSTANDERS):
        if losses == 4:
            break
        c.kill(8 - losses)
        c.start(8 - losses)
        assert not (problems := await asyncio.to_thread(c.wait_healthy, 120)), problems
        losses += 1
    else:
        return verdict("workers on other nodes", f"none after {losses} losses", False)
    client.close()
    return 0


with cluster("--memory-mib 512 --row-cache-mib 8 --threads 1") as c:
    sys.exit(asyncio.run(main(c)))
