"""An idle REPEATABLE READ transaction holds up a drain, since segments that only its snapshot needs are not moved. In
the control the transaction ends first."""

import asyncio
import glob
import os
import sys

from cluster import cli
from lib import ask, cluster, connect, verdict

CONTROL = os.environ.get("CONTROL") == "1"


async def main(c):
    reader = await connect(c, 1)
    await reader.q("CREATE TABLE t (id int PRIMARY KEY, body text)")
    await reader.q("INSERT INTO t SELECT g, md5(g::text) FROM generate_series(1, 110000) g")
    await reader.q("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM t WHERE id = 1")
    await asyncio.sleep(4)
    fullest = max(c.members[1:], key=lambda i: sum(map(os.path.getsize, glob.glob(f"{c.dir(i)}/segments/*"))))
    assert await ask(c, 1, "UPDATE t SET body = 'new'") == []
    if CONTROL:
        await reader.q("COMMIT")
    status, _ = cli("drain", fullest, "--dir", c.dir(1), timeout=15)
    return verdict("the drain ends", c.status(1)["notes"] if status else "it ended", status == 0)


with cluster("--memory-mib 256 --row-cache-mib 16", 7) as c:
    sys.exit(asyncio.run(main(c)))
