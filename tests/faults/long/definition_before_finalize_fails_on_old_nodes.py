"""Half-way through the upgrade from 0.6.0 ($LEASEGRID_V6), a migration runs through an upgraded node, and makes a view of
every system table too. Each statement must be refused until `finalize`, or else work through the other nodes too, and after
going back."""

import asyncio
import os
import re
import sys
from pathlib import Path

import cluster as nodes
from lib import ask, cluster, verdict

NEW, OLD = nodes.BIN, os.environ["LEASEGRID_V6"]
NAMES = Path(__file__).resolve().parents[3] / "crates/types/src/release/names.txt"
COLUMN = "ALTER TABLE parcels ADD label text GENERATED ALWAYS AS (format('%2$s-%1$s', id, hub)) STORED"
QUERIES = ["SELECT p.*::text FROM parcels p"]
QUERIES += [f"SELECT * FROM {table}" for table in re.findall(r"^table (\S+):", NAMES.read_text(), re.M)]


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
    assert await ask(c, 1, COLUMN) == []
    said = [await ask(c, 1, f"CREATE VIEW v{nth} AS {query}") for nth, query in enumerate(QUERIES)]
    print("refused:", [own for own in said if own])
    reads = [f"TABLE v{nth}" for nth, own in enumerate(said) if not own]
    assert len(reads) > 50
    got = [await ask(c, 5, sql) for sql in ["INSERT INTO parcels VALUES (1, 'OSL')", *reads]]
    await restart(c, OLD)
    got += [await ask(c, 1, sql) for sql in ["INSERT INTO parcels VALUES (2, 'OSL')", *reads]]
    errors = [answer for answer in got if isinstance(answer, str)]
    return verdict("no error through 0.6.0", errors, not errors)


nodes.BIN = OLD
with cluster("--memory-mib 256 --row-cache-mib 16 --threads 1", 6) as c:
    sys.exit(asyncio.run(main(c)))
