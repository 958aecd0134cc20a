"""An archive is out of reach during `stop --archive-is-gone`, and the cluster's clock then leaps. The archive turns up, and
is restored without the `--highest-token` that the stop asked for. That restore must ask for it, or pass it."""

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
    restore = "archive", "restore", away, "--url", new.url(1)
    code, said = cli(*restore)
    if code:
        assert "--archive-is-gone" in said and "--highest-token" in said, said
        assert (said := cli(*restore, "--highest-token", highest))[0] == 0, said
    [[token]] = await ask(new, 1, "SELECT lease_acquire('t', 1)")
    return verdict(f"a token above {highest}", token, int(token) > int(highest))


with cluster(FLAGS, 6) as old, cluster(FLAGS, 6, PORT + 10) as new:
    sys.exit(asyncio.run(main(old, new)))
