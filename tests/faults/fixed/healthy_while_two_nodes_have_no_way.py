"""Seven links are cut, so that a table's owner and another node have no neighbour in common, while the leader reaches
both. Writes through that node then wait, so `status` must not be healthy. It must be again once the links are back.

With CONTROL=1 they keep one neighbour, and the write is saved. Needs root, for a network of its own."""

import asyncio
import os
import subprocess
import sys

from firewall import cut, install
from lib import ask, cluster, verdict

CONTROL = os.environ.get("CONTROL") == "1"


async def main(c):
    for table in range(16):
        assert await ask(c, 1, f"CREATE TABLE t{table} (k int PRIMARY KEY)") == []
    leader = c.status(1)["leader"]
    one, other = [node for node in c.members if node != leader][-2:]
    rest = [node for node in c.members if node not in (one, other)]
    links = [(one, other), *((node, (one, other)[at % 2]) for at, node in enumerate(rest[CONTROL:]))]
    cut([*links, *((b, a) for a, b in links)])
    for _ in range(2):
        writes = [
            ask(c, node, f"DELETE FROM t{table} WHERE k = {node}", 6) for node in (one, other) for table in range(16)
        ]
        failed = sum(got != [] for got in await asyncio.gather(*writes))
    problems = c.status(leader)["problems"]
    cut([])
    assert not (left := c.wait_healthy(30)), left
    is_named = any(f"node {a} has no way to {b}," in text for text in problems for a, b in [(one, other), (other, one)])
    return verdict(
        "no failure and no problem" if CONTROL else f"writes wait, and a problem names nodes {one} and {other}",
        f"{failed} writes failed; problems {problems}",
        not failed and not problems if CONTROL else failed and is_named,
    )


if not os.environ.get("IN_OWN_NETWORK"):
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], dict(os.environ, IN_OWN_NETWORK="1"))
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
install()
with cluster("--memory-mib 256 --row-cache-mib 16 --threads 1") as c:
    sys.exit(asyncio.run(main(c)))
