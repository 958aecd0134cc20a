"""An archive is out of reach during `stop --archive-is-gone`, and the cluster's clock then leaps. The archive turns up, and
is restored without the `--highest-token` that the stop asked for."""

import asyncio
import os
import subprocess
import sys

from cluster import BIN, cli
from lib import PORT, ask, cluster, verdict

FLAGS = "--memory-mib 256 --row-cache-mib 16 --threads 1"
DAY = 86400 * 10**6 << 12


async def main(old, new):
    archive = f"{old.root}/archive"
    assert await ask(old, 1, "CREATE TABLE t (id int PRIMARY KEY)") == []
    with subprocess.Popen([BIN, "archive", "follow", archive, "--url", old.url(1)]) as follow:
        while "any moment" not in cli("archive", "list", archive)[1]:
            assert follow.poll() is None
            await asyncio.sleep(0.2)
        follow.kill()
    os.rename(archive, away := f"{old.root}/away")
    assert cli("archive", "stop", "--archive-is-gone", "--url", old.url(1))[0] == 0
    await ask(old, 1, f"SELECT leasegrid_clock(leasegrid_clock(0) + {60 * DAY})")
    [[highest]] = await ask(old, 1, "SELECT lease_acquire('t', 1)")
    if cli("archive", "restore", away, "--url", new.url(1))[0]:
        return verdict("a refusal", "a refusal", True)
    [[token]] = await ask(new, 1, "SELECT lease_acquire('t', 1)")
    return verdict(f"a refusal, or a token above {highest}", token, int(token) > int(highest))


with cluster(FLAGS, 6) as old, cluster(FLAGS, 6, PORT + 10) as new:
    sys.exit(asyncio.run(main(old, new)))
