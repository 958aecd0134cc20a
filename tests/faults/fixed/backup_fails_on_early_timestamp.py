"""AT TIME ZONE can give a timestamp that is earlier than any that can be typed in. Once one is stored, every backup
of the cluster fails. The control takes the same instant in UTC."""

import asyncio
import os
import sys

from cluster import cli
from lib import ask, cluster, connect, verdict

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        await (await connect(c, 1)).q("CREATE TABLE t (id int PRIMARY KEY, at timestamp)")
        zone = "UTC" if CONTROL else "America/New_York"
        stored = await ask(
            c, 1, f"INSERT INTO t VALUES (1, timestamptz '4714-11-24 00:00+00 BC' AT TIME ZONE '{zone}')"
        )
        print("the insert:", stored or "saved")
        got = cli("backup", f"{c.root}/backup", "--url", c.url(1))
        return verdict("a backup, whether the value was stored or refused", got, got[0] == 0)


sys.exit(asyncio.run(main()))
