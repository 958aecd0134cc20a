"""A's backup is restored into a standby B, which issues tokens. Then the same backup is restored into A (a
failback). `restore` sees the backup's own cluster and makes no leap, so A's tokens are an hour below B's. 07e257a
leapt in each restore."""

import asyncio
import os
import sys

from cluster import cli
from lib import PORT, ask, cluster, verdict

CONTROL = os.environ.get("CONTROL")  # B never issues a token; the last one is A's.
FLAGS = "--memory-mib 512 --row-cache-mib 32"


async def token(c):
    got = await ask(c, 1, "SELECT lease_acquire('t', 1)")
    assert isinstance(got, list), got
    return int(got[0][0])


async def main():
    with cluster(FLAGS, 6) as a, cluster(FLAGS, 6, PORT + 10) as b:
        assert await ask(a, 1, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)") == []
        assert cli("backup", f"{a.root}/backup", "--url", a.url(1))[0] == 0
        last = await token(a)
        if not CONTROL:
            assert cli("restore", "--trust-dates", f"{a.root}/backup", "--url", b.url(1))[0] == 0
            last = await token(b)
        await asyncio.sleep(3)
        assert await ask(a, 1, "DROP TABLE t", 30) == []
        restore = "restore", f"{a.root}/backup", "--url", a.url(1)
        assert CONTROL or "restored into another cluster" in cli(*restore)[1]
        assert cli(*restore, *[] if CONTROL else ["--trust-dates"])[0] == 0
        got = await token(a)
        return verdict(f"a token above {last}", got, got > last)


sys.exit(asyncio.run(main()))
