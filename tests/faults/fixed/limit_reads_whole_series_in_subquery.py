"""The first free number from a row's own is found without reading the whole series. In the control the series is short."""

import asyncio
import os
import sys

from lib import ask, connect, verdict
from shared import shared_cluster

LAST = 100 if os.environ.get("CONTROL") == "1" else 2_000_000_000
FREE = f"""SELECT (SELECT n FROM generate_series(s.id, {LAST}) n WHERE NOT EXISTS (SELECT FROM used WHERE id = n) LIMIT 1)
    FROM used s WHERE id < 3"""


async def main():
    with shared_cluster("--memory-mib 256 --threads 1", 6) as c:
        conn = await connect(c, 1)
        await conn.q("CREATE TABLE used (id int PRIMARY KEY); INSERT INTO used SELECT generate_series(1, 20)")
        got = await ask(c, 1, FREE, 10)
        return verdict([["21"]] * 2, got, got == [["21"]] * 2)


sys.exit(asyncio.run(main()))
