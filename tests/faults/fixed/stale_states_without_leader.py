"""Without a leader, `status --json` and `leasegrid.nodes` showed dead nodes as up."""

import asyncio
import sys

from lib import ask, cluster, verdict


async def states(c):
    rows = await ask(c, 8, "SELECT state FROM leasegrid.nodes")
    return [[node["state"] for node in c.status(8)["nodes"]], [row[0] for row in rows]]


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1") as c:
        assert await ask(c, 8, "SELECT count(*) FROM leasegrid.nodes") == [["8"]]
        c.kill(*[node["id"] for node in c.status(8)["nodes"] if node["voter"] and node["id"] != 8][:4])
        got = await states(c)
        return verdict("every state is unknown", got, got == 2 * [8 * ["unknown"]])


sys.exit(asyncio.run(main()))
