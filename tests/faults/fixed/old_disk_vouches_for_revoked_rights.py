"""A REVOKE reaches no spare copy of the catalog. Of three lost nodes, two come
back empty and one on an old disk. `accept-loss` must not revive the right. In the control all three are empty."""

import asyncio
import os
import shutil
import subprocess
import sys
from pathlib import Path

from lib import ask, cluster, verdict
from loss import accept_loss

SETUP = "CREATE VIEW t AS SELECT 42; CREATE ROLE carol LOGIN PASSWORD 'x'; GRANT SELECT ON t TO carol"


async def main(c):
    assert await ask(c, 1, SETUP) == []
    copies = [Path(c.dir(i), "copies/catalog") for i in c.members]
    async with asyncio.timeout(60):
        while not all(copy.exists() and b"carol" in copy.read_bytes() for copy in copies):
            await asyncio.sleep(0.1)
    [[owner]] = await ask(c, 1, "SELECT owner FROM leasegrid.tablets WHERE table_name = '(catalog)'")
    lost = [int(owner), *[i for i in (6, 5, 4) if i != int(owner)][:2]]
    left, old = sorted(set(c.members) - set(lost)), lost[1]
    c.kill(old)
    subprocess.run(["cp", "-a", c.dir(old), f"{c.root}/old"], check=True)
    c.start(old)
    assert not (problems := c.wait_healthy(60)), problems
    for copy in copies:
        copy.rename(f"{copy}.aside")
        copy.mkdir()
    assert await ask(c, left[0], "REVOKE SELECT ON t FROM carol") == []
    c.stop()
    for copy in copies:
        copy.rmdir()
        os.rename(f"{copy}.aside", copy)
    for i in lost:
        shutil.rmtree(c.dir(i))
    if not os.environ.get("CONTROL"):
        os.rename(f"{c.root}/old", c.dir(old))
    for i in c.members:
        c.start(i)
    c.wait_healthy(6)
    print(accept_loss(c, left[0]))
    got = await ask(c, left[0], "SELECT has_table_privilege('carol', 't', 'SELECT')")
    return verdict([["f"]], got, got == [["f"]])


with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1", 6) as c:
    sys.exit(asyncio.run(main(c)))
