"""`drain --cancel` of a node whose removal has already finished exits with 0 and says that the node "takes work
again". The node is removed for good and its process has ended, so an operator who takes back a mistyped `remove` is
told the opposite of the truth."""

import asyncio
import os
import sys

from cluster import cli
from lib import ask, cluster, verdict

CONTROL = os.environ.get("CONTROL")
FLAGS = "--memory-mib 512 --row-cache-mib 16 --threads 1"


async def run(c, *statements):
    for sql in statements:
        assert not isinstance(got := await ask(c, 1, sql), str), (sql[:80], got)
    return got


async def main():
    with cluster(FLAGS) as c:
        await run(c, "CREATE TABLE t AS SELECT 1 AS id")
        print(cli("drain" if CONTROL else "remove", 8, "--no-wait", "--dir", c.dir(1)))
        await asyncio.sleep(10)
        print(cancel := cli("drain", "--cancel", 8, "--dir", c.dir(1)))
        await asyncio.sleep(1)
        state = next(n["state"] for n in c.status(1)["nodes"] if n["id"] == 8)
        return verdict(
            "a refusal, or node 8 up", f"exit code {cancel[0]}, and node 8 is {state}", cancel[0] != 0 or state == "up"
        )


sys.exit(asyncio.run(main()))
