"""A backup is restored, and then a backup of the restored cluster, which leapt further. That cluster is lost, and the
first backup goes into a new one, whose tokens are lower. So they are after a leap by `leasegrid_clock`."""

import asyncio
import os
import sys

from cluster import cli
from lib import PORT, ask, cluster, verdict

CONTROL = os.environ.get("CONTROL")
FLAGS = "--memory-mib 512 --row-cache-mib 16 --threads 1"
MONTH = 30 * 86400 * 10**6 << 12


def command(c, *args):
    assert (said := cli(*args, "--url", c.url(1)))[0] == 0, said


async def main():
    with cluster(FLAGS, 6) as old:
        assert await ask(old, 1, "CREATE TABLE t (id int PRIMARY KEY)") == []
        for name in ["first"] if CONTROL else ["first", "later"]:
            command(old, "backup", f"{old.root}/{name}")
            assert await ask(old, 1, "DROP TABLE t") == []
            command(old, "restore", f"{old.root}/{name}")
        if not CONTROL:
            print(await ask(old, 1, f"SELECT leasegrid_clock(leasegrid_clock(0) + {MONTH})"))
        [[before]] = await ask(old, 1, "SELECT lease_acquire('t', 1)")
        old.stop()
        await asyncio.sleep(1)  # Restores are told apart by their dates, in whole seconds.
        with cluster(FLAGS, 6, PORT + 10) as new:
            command(new, "restore", "--trust-dates", f"{old.root}/first")
            [[after]] = await ask(new, 1, "SELECT lease_acquire('t', 1)")
            return verdict(f"a token above {before}", after, int(after) > int(before))


sys.exit(asyncio.run(main()))
