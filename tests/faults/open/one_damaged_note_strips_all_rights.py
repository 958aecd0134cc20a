"""Three lost disks take the catalog, whose spare copies are up to date. On one of the three other nodes, the notes of
changes cannot be read. The other two show that nothing was missed, so `accept-loss` must keep passwords, owners and
grants. In the control no notes are damaged."""

import asyncio
import os
import shutil
import sys
from pathlib import Path

from lib import ask, cluster, verdict
from loss import accept_loss

SETUP = """CREATE TABLE t (k int PRIMARY KEY); CREATE ROLE bob LOGIN CREATEDB PASSWORD 'x'; ALTER TABLE t OWNER TO bob;
    CREATE ROLE carol; GRANT SELECT ON t TO carol"""
CHECK = """SELECT has_table_privilege('carol', 't', 'SELECT'), (SELECT tableowner FROM pg_tables WHERE tablename = 't'),
    rolcreatedb FROM pg_roles WHERE rolname = 'bob'"""


async def main(c):
    assert await ask(c, 1, SETUP) == []
    copies = [Path(c.dir(i), "copies/catalog") for i in c.members]
    async with asyncio.timeout(60):
        while not all(copy.exists() and b"carol" in copy.read_bytes() for copy in copies):
            await asyncio.sleep(0.1)
    before = await ask(c, 1, CHECK)
    [[owner]] = await ask(c, 1, "SELECT owner FROM leasegrid.tablets WHERE table_name = '(catalog)'")
    lost = [int(owner), *[i for i in (6, 5, 4) if i != int(owner)][:2]]
    via = min(set(c.members) - set(lost))
    c.stop()
    if not os.environ.get("CONTROL"):
        notes = Path(c.dir(via), "copies/changes")
        # Reading a directory gives an error, as a bad sector would.
        notes.unlink()
        notes.mkdir()
    for i in lost:
        shutil.rmtree(c.dir(i))
    for i in c.members:
        c.start(i)
    c.wait_healthy(5)
    print(accept_loss(c, via))
    got = await ask(c, via, CHECK)
    return verdict(before, got, got == before)


with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1", 6) as c:
    sys.exit(asyncio.run(main(c)))
