"""A cluster is down while a standby, restored from a copy of its backup, issues tokens. The backup then goes into its own
cluster again, which must ask for the highest token."""

import asyncio
import shutil
import sys

from cluster import cli
from lib import PORT, ask, cluster, verdict

FLAGS = "--memory-mib 256 --row-cache-mib 16 --threads 1"
MONTH = 30 * 86400 * 10**6 << 12


async def main():
    with cluster(FLAGS, 6) as own:
        backup = f"{own.root}/backup"
        [[now]] = await ask(own, 1, "CREATE TABLE t (id int PRIMARY KEY); SELECT leasegrid_clock(0)")
        assert cli("backup", backup, "--url", own.url(1))[0] == 0
        own.stop()
        with cluster(FLAGS, 6, PORT + 10) as standby:
            copy = shutil.copytree(backup, f"{standby.root}/backup")
            assert cli("restore", copy, "--url", standby.url(1), "--highest-token", int(now) + MONTH)[0] == 0
            [[highest]] = await ask(standby, 1, "SELECT lease_acquire('t', 1)")
        for node in own.members:
            own.start(node)
        assert not (problems := own.wait_healthy(60)), problems
        assert await ask(own, 1, "DROP TABLE t") == []
        if "--highest-token" in cli("restore", backup, "--url", own.url(1))[1]:
            assert cli("restore", backup, "--url", own.url(1), "--highest-token", highest)[0] == 0
        [[token]] = await ask(own, 1, "SELECT lease_acquire('t', 1)")
        return verdict(f"a token above {highest}", token, int(token) > int(highest))


sys.exit(asyncio.run(main()))
