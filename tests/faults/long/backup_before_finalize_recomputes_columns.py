"""Half of the nodes still run 0.6.0 ($LEASEGRID_V6). A generated column is widened, which keeps its values. They must
come back through a node of either release, also when 0.6.0 restores that backup."""

import asyncio
import os
import sys

import cluster as nodes
from lib import cluster, connect, verdict

NEW, nodes.BIN = nodes.BIN, os.environ["LEASEGRID_V6"]
TABLE = """CREATE TABLE app.bills (tax numeric(10, 2) GENERATED ALWAYS AS (net * 0.19) STORED, net numeric,
    large bool GENERATED ALWAYS AS (net > 5) STORED, parts numeric[] GENERATED ALWAYS AS (ARRAY[net]) STORED)"""


async def main(c):
    nodes.BIN, got = NEW, []
    for node in 1, 2, 3:
        c.kill(node)
        c.start(node)
        await asyncio.sleep(1)
        assert not (problems := c.wait_healthy(60)), problems
    conn = await connect(c, 1)
    await conn.q(f"CREATE SCHEMA app; {TABLE}; INSERT INTO app.bills (net) VALUES (10.33), (NULL)")
    await conn.q("ALTER TABLE app.bills ALTER tax TYPE numeric(12, 4)")
    saved = await conn.q("TABLE app.bills ORDER BY net")
    for nth, (node, restorer) in enumerate([(1, NEW), (6, NEW), (6, os.environ["LEASEGRID_V6"])]):
        where = [f"--url={c.url(node)}", f"{c.root}/backup-{nth}"]
        assert (said := nodes.cli("backup", *where))[0] == 0, said
        await conn.q("DROP SCHEMA app CASCADE")
        nodes.BIN = restorer
        assert (said := nodes.cli("restore", *where, "--highest-token=0"))[0] == 0, said
        got.append(await conn.q("TABLE app.bills ORDER BY net"))
    expected = [saved] * 3
    return verdict(expected, got, got == expected)


with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
