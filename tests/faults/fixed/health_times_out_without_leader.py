"""Without a leader, `status --url` and `leasegrid.health` must say so, as `status --dir` does."""

import asyncio
import sys

from cluster import cli
from lib import ask, cluster, verdict


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1") as c:
        assert await ask(c, 8, "SELECT * FROM leasegrid.health WHERE kind = 'problem'") == []
        c.kill(*[node["id"] for node in c.status(8)["nodes"] if node["voter"] and node["id"] != 8][:3])
        rows = await ask(c, 8, "SELECT kind, message FROM leasegrid.health")
        code, said = cli("status", "--url", c.url(8))
        why = "no leader answers: three of the five voters must be up"
        ok = rows == [["problem", why]] and code == 1 and why in said and "unknown which of the 8 nodes" in said
        return verdict(why, [rows, code, said], ok)


sys.exit(asyncio.run(main()))
