"""Three lost disks take the catalog, whose spare copies are up to date. On some of the three other nodes, the notes of
changes cannot be read. While one is left to show that nothing was missed, `accept-loss` must keep passwords, owners and
grants. Without any, it must take them."""

import asyncio
import shutil
import sys
from pathlib import Path

from lib import ask, cluster, verdict
from loss import accept_loss

SETUP = """CREATE TABLE t (k int PRIMARY KEY); CREATE ROLE bob LOGIN CREATEDB PASSWORD 'x'; ALTER TABLE t OWNER TO bob;
    CREATE ROLE carol; GRANT SELECT ON t TO carol"""
CHECK = """SELECT has_table_privilege('carol', 't', 'SELECT'), (SELECT tableowner FROM pg_tables WHERE tablename = 't'),
    rolcreatedb FROM pg_roles WHERE rolname = 'bob'"""


async def keeps_rights(c, damaged):
    assert await ask(c, 1, SETUP) == []
    copies = [Path(c.dir(i), "copies/catalog") for i in c.members]
    async with asyncio.timeout(60):
        while not all(copy.exists() and b"carol" in copy.read_bytes() for copy in copies):
            await asyncio.sleep(0.1)
    before = await ask(c, 1, CHECK)
    [[owner]] = await ask(c, 1, "SELECT owner FROM leasegrid.tablets WHERE table_name = '(catalog)'")
    lost = [int(owner), *[i for i in (6, 5, 4) if i != int(owner)][:2]]
    left = sorted(set(c.members) - set(lost))
    c.stop()
    for i in left[:damaged]:
        notes = Path(c.dir(i), "copies/changes")
        # Reading a directory gives an error, as a bad sector would.
        notes.unlink()
        notes.mkdir()
    for i in lost:
        shutil.rmtree(c.dir(i))
    for i in c.members:
        c.start(i)
    c.wait_healthy(5)
    print(accept_loss(c, left[0]))
    got = await ask(c, left[0], CHECK)
    assert got in (before, [["f", "leasegrid", "f"]]), got
    return got == before


kept = []
for damaged in 2, 3:
    with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1", 6) as c:
        kept.append(asyncio.run(keeps_rights(c, damaged)))
sys.exit(verdict([True, False], kept, kept == [True, False]))
