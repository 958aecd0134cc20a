"""With three nodes dead, `status` and the console repeat one problem for each order of its nodes. The control kills
one."""

import asyncio
import os
import re
import sys

import console
from lib import ask, cluster, verdict

CONTROL = os.environ.get("CONTROL") == "1"


async def main(c):
    for n in range(12):
        assert await ask(c, 1, f"CREATE TABLE t{n} (k int PRIMARY KEY)") == []
    status = c.status(1)
    c.kill(*[node["id"] for node in status["nodes"] if not node["voter"]][: 1 if CONTROL else 3])
    await asyncio.sleep(12)
    problems = console.get(c, status["leader"], "status")["problems"]
    kinds = {tuple(sorted(re.findall(r"\w+", re.sub(r"^\d+ tablets?: ", "", text)))) for text in problems}
    return verdict("each problem once", problems, len(kinds) == len(problems))


with cluster("--memory-mib 256 --row-cache-mib 16", 8) as c:
    sys.exit(asyncio.run(main(c)))
