"""A generated column keeps its stored values when its type is widened. A backup leaves it out, so a restore gives its
rows other values. CONTROL=1 leaves the type alone."""

import asyncio
import os
import sys

from cluster import cli
from lib import cluster, connect, verdict

CONTROL = os.environ.get("CONTROL") == "1"


async def main(c):
    conn, where = await connect(c, 1), [f"--url={c.url(1)}", f"{c.root}/backup"]
    await conn.q("CREATE TABLE bills (net numeric, tax numeric(10, 2) GENERATED ALWAYS AS (net * 0.19) STORED)")
    await conn.q("INSERT INTO bills VALUES (10.33)")
    if not CONTROL:
        await conn.q("ALTER TABLE bills ALTER tax TYPE numeric(12, 4)")
    saved = await conn.q("SELECT * FROM bills")
    assert cli("backup", *where)[0] == 0
    await conn.q("DROP TABLE bills")
    assert cli("restore", *where)[0] == 0
    got = await conn.q("SELECT * FROM bills")
    return verdict(saved, got, got == saved)


with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
