"""0.5.0 ($LEASEGRID_V5) indexes each shift's local time, in the zone that its row names. The cluster comes to this release
at once, or by way of 0.6.0 ($LEASEGRID_V6), which changes the rules. After `finalize`, and after a restore of 0.5.0's archive,
a search must find the same rows through the index as without it, and the unique index must still hold. `finalize` may also
refuse. With CONTROL=1 the zone is one whose rules have not changed."""

import asyncio
import os
import sys
import tempfile

import cluster as nodes
from lib import ask, cluster, verdict

NEW, OLDEST, OLD = nodes.BIN, os.environ["LEASEGRID_V5"], os.environ["LEASEGRID_V6"]
ZONE = "Europe/Oslo" if os.environ.get("CONTROL") else "America/Vancouver"
SCHEMA = f"""CREATE TABLE shifts (id int PRIMARY KEY, at timestamptz, zone text);
    CREATE UNIQUE INDEX one_at_a_time ON shifts ((at AT TIME ZONE zone));
    INSERT INTO shifts SELECT g, timestamptz '2027-01-01 12:00+00' + g * interval '1 day', '{ZONE}' FROM generate_series(1, 30) g"""


async def upgrade(c, programs, archive):
    assert await ask(c, 1, SCHEMA) == []
    assert (said := nodes.cli("archive", "backup", archive, "--url", c.url(1)))[0] == 0, said
    for nodes.BIN in programs:
        c.stop()
        for node in c.members:
            c.start(node)
        assert not (problems := c.wait_healthy(60)), problems
        print("finalize:", *nodes.cli("finalize", "--dir", c.dir(1)))


async def answers(c):
    [[local]] = await ask(c, 2, "SELECT at AT TIME ZONE zone FROM shifts WHERE id = 7")
    found = await ask(c, 2, f"SELECT id FROM shifts WHERE at AT TIME ZONE zone = '{local}'")
    again = await ask(c, 2, "INSERT INTO shifts SELECT 99, at, zone FROM shifts WHERE id = 7")
    return found, "23505" in again


FLAGS, got = "--memory-mib 256 --row-cache-mib 16 --threads 1", []
with tempfile.TemporaryDirectory() as folder:
    for programs in [NEW], [OLD, NEW]:
        nodes.BIN = OLDEST
        with cluster(FLAGS, 6) as c:
            asyncio.run(upgrade(c, programs, f"{folder}/{len(programs)}"))
            got.append(asyncio.run(answers(c)))
    with cluster(FLAGS, 6) as c:
        said = nodes.cli("archive", "restore", f"{folder}/1", "--highest-token", 0, "--url", c.url(1))
        assert said[0] == 0, said
        got.append(asyncio.run(answers(c)))
sys.exit(verdict("row 7, and 23505 for its copy", got, got == [([["7"]], True)] * 3))
