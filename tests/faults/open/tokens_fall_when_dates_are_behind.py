"""A restore judges by today's dates how far the lost cluster's clock can have got. Here that cluster's clock has leapt a
month after the backup, which to a restore is the same as a month gone by on dates that are a month behind."""

import asyncio
import os
import sys

from cluster import cli
from lib import PORT, ask, cluster, verdict

MONTH = 0 if os.environ.get("CONTROL") == "1" else 30 * 86400 * 10**6 << 12
FLAGS = "--memory-mib 256 --row-cache-mib 16 --threads 1"


async def main():
    with cluster(FLAGS, 6) as old, cluster(FLAGS, 6, PORT + 10) as new:
        assert await ask(old, 1, "CREATE TABLE t (id int PRIMARY KEY)") == []
        assert (said := cli("backup", f"{old.root}/backup", "--url", old.url(1)))[0] == 0, said
        await ask(old, 1, f"SELECT leasegrid_clock(leasegrid_clock(0) + {MONTH})")
        [[before]] = await ask(old, 1, "SELECT lease_acquire('t', 1)")
        assert (said := cli("restore", f"{old.root}/backup", "--url", new.url(1)))[0] == 0, said
        [[after]] = await ask(new, 1, "SELECT lease_acquire('t', 1)")
        return verdict(f"a token above {before}", after, int(after) > int(before))


sys.exit(asyncio.run(main()))
