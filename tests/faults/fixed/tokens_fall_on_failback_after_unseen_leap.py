"""A standby is restored from a backup, and its clock then leaps by a month. The backup is restored into its own cluster
again, with no option. That cluster cannot know of the standby and goes by the dates, so its tokens are lower."""

import asyncio
import sys

from cluster import cli
from lib import PORT, ask, cluster, verdict

FLAGS = "--memory-mib 256 --row-cache-mib 16 --threads 1"
MONTH = 30 * 86400 * 10**6 << 12


async def main():
    with cluster(FLAGS, 6) as own, cluster(FLAGS, 6, PORT + 10) as standby:
        backup = f"{own.root}/backup"
        assert await ask(own, 1, "CREATE TABLE t (id int PRIMARY KEY)") == []
        assert cli("backup", backup, "--url", own.url(1))[0] == 0
        assert cli("restore", backup, "--url", standby.url(1), "--highest-token", 0)[0] == 0
        leap = f"SET leasegrid.restoring = on; SELECT leasegrid_clock(leasegrid_clock(0) + {MONTH})"
        await ask(standby, 1, leap)
        [[highest]] = await ask(standby, 1, "SELECT lease_acquire('t', 1)")
        assert await ask(own, 1, "DROP TABLE t") == []
        if cli("restore", backup, "--url", own.url(1))[0]:
            return verdict("a refusal", "a refusal", True)
        [[token]] = await ask(own, 1, "SELECT lease_acquire('t', 1)")
        return verdict(f"a refusal, or a token above {highest}", token, int(token) > int(highest))


sys.exit(asyncio.run(main()))
