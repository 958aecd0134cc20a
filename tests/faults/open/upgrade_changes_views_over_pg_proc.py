"""Views that 0.5.0 ($LEASEGRID_V5) made over pg_proc and pg_trigger must answer the same after the upgrade, though those
catalogs have gained columns and one column has another type. With CONTROL=1 the views avoid those columns' names."""

import asyncio
import os
import sys

import cluster as nodes
from lib import ask, cluster, verdict

NEW, nodes.BIN, CONTROL = nodes.BIN, os.environ["LEASEGRID_V5"], os.environ.get("CONTROL")
FLAG, ARGUMENTS = ("is_definer", "pronargs") if CONTROL else ("prosecdef", "array_to_string(proargtypes, ',')")
SCHEMA = f"""CREATE TABLE expected (name text PRIMARY KEY, {FLAG} bool); INSERT INTO expected VALUES ('pay', true), ('ship', false);
    CREATE VIEW missing_definers AS SELECT name FROM expected e WHERE EXISTS (
        SELECT FROM pg_namespace n LEFT JOIN pg_proc p ON pronamespace = n.oid AND proname = e.name
        WHERE nspname = 'public' AND proname IS NULL AND {FLAG});
    CREATE VIEW compared AS SELECT name, {FLAG}, prosrc FROM expected LEFT JOIN pg_proc ON proname = name;
    CREATE VIEW signatures AS SELECT proname, {ARGUMENTS} AS arguments FROM pg_proc"""


async def answers(c):
    return {
        view: await ask(c, 1, f"SELECT * FROM {view} ORDER BY 1")
        for view in ("missing_definers", "compared", "signatures")
    }


async def main(c):
    assert (said := await ask(c, 1, SCHEMA)) == [], said
    before, nodes.BIN = await answers(c), NEW
    for node in c.members:
        c.kill(node)
        c.start(node)
        await asyncio.sleep(1)
        assert not (problems := c.wait_healthy(60)), problems
    assert (said := nodes.cli("finalize", "--dir", c.dir(1)))[0] == 0, said
    return verdict(before, got := await answers(c), got == before)


with cluster("--memory-mib 256 --row-cache-mib 16 --threads 1", 6) as c:
    sys.exit(asyncio.run(main(c)))
