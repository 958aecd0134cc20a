"""The catalog is lost while `archive follow` is away. The archive still counts on its bound, so the cluster must keep it."""

import asyncio
import shutil
import subprocess
import sys

from cluster import BIN, cli
from lib import ask, cluster, verdict
from loss import accept_loss

DAY = 86400 * 10**6 << 12


async def main(c):
    archive = f"{c.root}/archive"
    assert await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY)") == []
    with subprocess.Popen([BIN, "archive", "follow", archive, "--url", c.url(1)]) as follow:
        while "any moment" not in cli("archive", "list", archive)[1]:
            assert follow.poll() is None
            await asyncio.sleep(0.2)
        follow.kill()
    c.stop()
    for node in c.members:
        shutil.rmtree(f"{c.dir(node)}/journal")
        c.start(node)
    c.wait_healthy(5)
    assert "Given up" in (said := accept_loss(c, 1)), said
    assert isinstance(await ask(c, 1, f"SELECT leasegrid_clock(leasegrid_clock(0) + {40 * DAY})"), list)
    bound = await ask(c, 1, "SELECT lease_acquire('t', 1)")
    assert (said := cli("archive", "stop", archive, "--url", c.url(1)))[0] == 0, said
    freed = await ask(c, 1, "SELECT lease_acquire('t', 2)")
    return verdict("54000 until the stop", (bound, freed), "ERROR 54000" in bound and isinstance(freed, list))


with cluster("--memory-mib 256 --row-cache-mib 16 --threads 1", 6) as c:
    sys.exit(asyncio.run(main(c)))
