"""A backup is copied to another site, and restored there with a generous --highest-token. That standby issues a token.
The first cluster has run all along, and later takes its own backup again, with no option. It must refuse, or issue
higher tokens. With CONTROL=1 the standby is restored from the backup itself, which leaves a mark."""

import asyncio
import os
import shutil
import sys

from cluster import cli
from lib import PORT, ask, cluster, verdict

FLAGS, MONTH = "--memory-mib 256 --row-cache-mib 16 --threads 1", 30 * 86400 * 10**6 << 12


async def main(own, standby):
    backup = shipped = f"{own.root}/backup"
    assert await ask(own, 1, "CREATE TABLE t (id int PRIMARY KEY)") == []
    assert cli("backup", backup, "--url", own.url(1))[0] == 0
    [[seen]] = await ask(own, 1, "SELECT lease_acquire('t', 1)")
    if not os.environ.get("CONTROL"):
        shipped = shutil.copytree(backup, f"{standby.root}/backup")
    assert (said := cli("restore", shipped, "--url", standby.url(1), "--highest-token", int(seen) + MONTH))[0] == 0, (
        said
    )
    [[highest]] = await ask(standby, 1, "SELECT lease_acquire('t', 1)")
    assert await ask(own, 1, "DROP TABLE t") == []
    print(*(said := cli("restore", backup, "--url", own.url(1))))
    token = "a refusal" if said[0] else int((await ask(own, 1, "SELECT lease_acquire('t', 1)"))[0][0])
    return verdict(f"a refusal, or a token above {highest}", token, said[0] or token > int(highest))


with cluster(FLAGS, 6) as own, cluster(FLAGS, 6, PORT + 100) as standby:
    sys.exit(asyncio.run(main(own, standby)))
