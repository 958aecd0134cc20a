"""A tablet that cannot open blocks `drain` and `remove` of any node that joined before it closed, even one that has
none of its log and no shard. The control kills no node."""

import asyncio
import os
import re
import sys

from cluster import cli
from lib import ask, cluster, verdict

CONTROL = os.environ.get("CONTROL") == "1"


async def main(c):
    assert await ask(c, 1, "CREATE TABLE t (k int PRIMARY KEY)") == []
    [[owner, listed]] = await ask(c, 1, "SELECT owner, stores FROM leasegrid.tablets WHERE table_name = 't'")
    stores, status = {int(i) for i in re.findall(r"\d+", listed)}, c.status(1)
    voters = {node["id"] for node in status["nodes"] if node["voter"]}
    dead = [int(owner), *sorted(stores - voters - {int(owner)})[:2]]
    contact = min(voters - set(dead))
    unrelated = min(set(c.members) - stores - {contact})
    if not CONTROL:
        c.kill(*dead)
        await asyncio.sleep(5)
    code, _ = cli("drain", unrelated, "--dir", c.dir(contact), timeout=15)
    return verdict("the drain ends", c.status(contact)["problems"] if code else "it ended", code == 0)


with cluster("--memory-mib 256 --row-cache-mib 16 --threads 1", 11) as c:
    sys.exit(asyncio.run(main(c)))
