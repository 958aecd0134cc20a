"""Half-way through the upgrade from 0.5.0 ($LEASEGRID_V5), a migration runs through an upgraded node, and uses what only
that release knows. Each statement must be refused until `finalize`, or else work through the other nodes too, and after
going back. With CONTROL=1 the statements are spelt as 0.5.0 knows them."""

import asyncio
import os
import sys

import cluster as nodes
from lib import ask, cluster, verdict

NEW, OLD = nodes.BIN, os.environ["LEASEGRID_V5"]
LABEL, ROW = ("format('%s-%s', hub, id)", "p") if os.environ.get("CONTROL") else ("format('%2$s-%1$s', id, hub)", "p.*")
MIGRATION = (
    f"ALTER TABLE parcels ADD label text GENERATED ALWAYS AS ({LABEL}) STORED",
    f"CREATE VIEW dump AS SELECT {ROW}::text FROM parcels p",
)


async def restart(c, program):
    nodes.BIN = program
    for node in 1, 2, 3:
        c.kill(node)
        c.start(node)
        await asyncio.sleep(1)
        assert not (problems := c.wait_healthy(60)), problems


async def main(c):
    assert await ask(c, 1, "CREATE TABLE parcels (id int PRIMARY KEY, hub text)") == []
    await restart(c, NEW)
    print("migration:", said := [await ask(c, 1, sql) or "done" for sql in MIGRATION])
    read = "TABLE dump" if said[1] == "done" else "TABLE parcels"
    got = [await ask(c, 5, "INSERT INTO parcels VALUES (1, 'OSL')"), await ask(c, 5, read)]
    await restart(c, OLD)
    got += [await ask(c, 1, "INSERT INTO parcels VALUES (2, 'OSL')"), await ask(c, 1, read)]
    errors = [answer for answer in got if isinstance(answer, str)]
    return verdict("no error through 0.5.0", errors, not errors)


nodes.BIN = OLD
with cluster("--memory-mib 256 --row-cache-mib 16 --threads 1", 6) as c:
    sys.exit(asyncio.run(main(c)))
