"""Three lost disks take the catalog. On the other three, a garbled frame hides a REVOKE in the spare copy.
`accept-loss` must not bring the right back. In the control nothing is garbled."""

import asyncio
import os
import shutil
import sys
from pathlib import Path

from lib import ask, cluster, verdict
from loss import accept_loss

SETUP = "CREATE TABLE payroll (k int PRIMARY KEY); CREATE ROLE reader; GRANT SELECT ON payroll TO reader"


async def until_all_have(files, word):
    async with asyncio.timeout(60):
        while not all(file.exists() and word in file.read_bytes() for file in files):
            await asyncio.sleep(0.1)


def garble_revoke(file):
    before, found, after = file.read_bytes().rpartition(b"payroll")
    file.write_bytes(before + found.upper() + after)


async def right_after_loss(c, all_restart):
    [[owner]] = await ask(c, 1, "SELECT owner FROM leasegrid.tablets WHERE table_name = '(catalog)'")
    left = [node["id"] for node in c.status(1)["nodes"] if node["voter"] and node["id"] != int(owner)][:3]
    copies = [Path(c.dir(i), "copies/catalog") for i in left]
    assert await ask(c, 1, SETUP) == []
    await until_all_have(copies, b"payroll")
    assert await ask(c, 1, "REVOKE SELECT ON payroll FROM reader; CREATE ROLE witness") == []
    await until_all_have(copies, b"witness")
    await asyncio.sleep(0 if all_restart else 5)  # Until each has read its copy back.
    lost = set(c.members) - set(left)
    c.kill(*(c.members if all_restart else lost))
    for file in [] if os.environ.get("CONTROL") else copies:
        garble_revoke(file)
    for i in lost:
        shutil.rmtree(c.dir(i))
    for i in c.members:
        c.start(i)
    c.wait_healthy(5)
    print(accept_loss(c, left[0]))
    return await ask(c, left[0], "SELECT has_table_privilege('reader', 'payroll', 'SELECT')")


got = []
for all_restart in True, False:
    with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1", 6) as c:
        got.append(asyncio.run(right_after_loss(c, all_restart)))
sys.exit(verdict("no right, both times", got, got == [[["f"]]] * 2))
