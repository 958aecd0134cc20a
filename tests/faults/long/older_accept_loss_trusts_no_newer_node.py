"""A cluster of 0.6.0 ($LEASEGRID_V6) is half upgraded, and changes rights through both releases while no spare copy of
the catalog can be written. All go back to 0.6.0, and lose three disks. Its `accept-loss` must revive no right,
whichever half is left."""

import asyncio
import os
import shutil
import sys
from pathlib import Path

import cluster as nodes
from lib import ask, cluster, verdict
from loss import accept_loss

OLD, NEW = os.environ["LEASEGRID_V6"], nodes.BIN
SETUP = "CREATE VIEW a AS SELECT 1; CREATE VIEW b AS SELECT 1; CREATE ROLE carol; GRANT SELECT ON a, b TO carol"


async def rights_after_loss(c, are_upgraded_left):
    assert await ask(c, 1, SETUP) == []
    copies = [Path(c.dir(i), "copies/catalog") for i in c.members]
    async with asyncio.timeout(60):
        while not all(copy.exists() and b"carol" in copy.read_bytes() for copy in copies):
            await asyncio.sleep(0.1)
    [[owner]] = await ask(c, 1, "SELECT owner FROM leasegrid.tablets WHERE table_name = '(catalog)'")
    lost = [int(owner), *[i for i in (6, 5, 4) if i != int(owner)][:2]]
    left = sorted(set(c.members) - set(lost))
    nodes.BIN = NEW
    for i in left if are_upgraded_left else lost:
        c.kill(i)
        c.start(i)
        assert not (problems := c.wait_healthy(60)), problems
    nodes.BIN = OLD
    for copy in copies:
        copy.rename(f"{copy}.aside")
        copy.mkdir()
    for via, view in (left[0], "a"), (lost[0], "b"):
        assert (said := await ask(c, via, f"REVOKE SELECT ON {view} FROM carol")) == [], said
    c.stop()
    for copy in copies:
        copy.rmdir()
        os.rename(f"{copy}.aside", copy)
    for i in lost:
        shutil.rmtree(c.dir(i))
    for i in c.members:
        c.start(i)
    c.wait_healthy(6)
    print(accept_loss(c, left[0]))
    return await ask(c, left[0], "SELECT has_table_privilege('carol', v, 'SELECT') FROM (VALUES ('a'), ('b')) own (v)")


got, nodes.BIN = [], OLD
for are_upgraded_left in True, False:
    with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1", 6) as c:
        got.append(asyncio.run(rights_after_loss(c, are_upgraded_left)))
sys.exit(verdict("no right, both times", got, got == [[["f"], ["f"]]] * 2))
