"""Grants, a password and a view change while no spare copy of the catalog can be written, and three lost disks then take the
catalog. `accept-loss` undoes those changes, so it must say before it asks that any may be missing.
No right that was revoked may come back."""

import asyncio
import os
import shutil
import sys
from pathlib import Path

from lib import ask, cluster, verdict
from loss import accept_loss

SETUP = """CREATE TABLE t (k int PRIMARY KEY); CREATE SEQUENCE s; CREATE ROLE reader; CREATE ROLE bob LOGIN PASSWORD 'old';
    CREATE TABLE u (); CREATE ROLE carol; CREATE ROLE spared; GRANT SELECT ON u TO spared; GRANT spared TO carol;
    GRANT SELECT ON t TO reader; CREATE VIEW w AS SELECT 1; ALTER VIEW w OWNER TO reader;
    ALTER DEFAULT PRIVILEGES IN SCHEMA public GRANT SELECT ON TABLES TO reader"""
CHANGES = [
    "REVOKE SELECT ON t FROM reader",
    "GRANT USAGE ON SEQUENCE s TO reader",
    "ALTER ROLE bob PASSWORD 'new'",
    "REVOKE spared FROM carol",
    "ALTER VIEW w OWNER TO bob",
    "ALTER DEFAULT PRIVILEGES IN SCHEMA public REVOKE SELECT ON TABLES FROM reader",
    "CREATE VIEW v AS SELECT 1",
]


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1", 6) as c:
        assert await ask(c, 1, SETUP) == []
        copies = [Path(c.dir(i), "copies/catalog") for i in c.members]
        async with asyncio.timeout(60):
            while not all(copy.exists() and b"spared" in copy.read_bytes() for copy in copies):
                await asyncio.sleep(0.1)
        for copy in copies:
            copy.rename(f"{copy}.aside")
            copy.mkdir()
        for change in CHANGES:
            assert await ask(c, 1, change) == []
        [[owner]] = await ask(c, 1, "SELECT owner FROM leasegrid.tablets WHERE table_name = '(catalog)'")
        lost = [int(owner), *[i for i in (6, 5, 4) if i != int(owner)][:2]]
        c.stop()
        for copy in copies:
            copy.rmdir()
            os.rename(f"{copy}.aside", copy)
        for i in lost:
            shutil.rmtree(c.dir(i))
        for i in c.members:
            c.start(i)
        c.wait_healthy(5)
        via = min(set(c.members) - set(lost))
        print(said := accept_loss(c, via))
        asked, _, _ = said.partition("Given up")
        undone = await ask(
            c,
            via,
            "SELECT has_table_privilege('reader', 't', 'SELECT'), has_table_privilege('carol', 'u', 'SELECT'), has_table_privilege('spared', 'u', 'SELECT')",
        )
        later = "SELECT has_table_privilege('reader', 'w', 'SELECT'), has_table_privilege('reader', 'new', 'SELECT')"
        assert await ask(c, via, "CREATE VIEW new AS SELECT 1") == []
        undone += await ask(c, via, later)
        got = undone, "any of its latest changes and grants" in asked
        expected = [["f", "f", "f"], ["f", "f"]], True
        return verdict(expected, got, got == expected)


sys.exit(asyncio.run(main()))
