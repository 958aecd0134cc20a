"""Shipments carry a label of 64 kB. A read that does not name it must not move it between nodes.
In the control the labels have 32 bytes."""

import asyncio
import os
import re
import sys
import urllib.request

from lib import connect, verdict
from shared import shared_cluster

PIECES = 1 if os.environ.get("CONTROL") == "1" else 2000
TABLES = f"""CREATE TABLE shipments (id int PRIMARY KEY, van int, state text, label text); CREATE INDEX ON shipments (van);
INSERT INTO shipments SELECT g, g % 2, 'new', (SELECT string_agg(md5(g || '/' || piece), '')
FROM generate_series(1, {PIECES}) piece) FROM generate_series(1, 40) g"""
# Each reads 20 rows.
READS = [
    "SELECT state FROM shipments WHERE id > 10 ORDER BY id LIMIT 20",
    "SELECT state FROM shipments WHERE van = 1",
    "SELECT b.state FROM shipments a JOIN shipments b ON b.id = a.id + 1 WHERE a.id <= 20",
    "; ".join(f"SELECT state FROM shipments WHERE id = {id}" for id in range(1, 21)),
]


def sent(c):
    """The bytes that all nodes have sent to each other."""
    urls = [f"http://127.0.0.1:{c.port + 2 * c.step + i}/metrics" for i in c.members]
    pages = "".join(urllib.request.urlopen(url, timeout=20).read().decode() for url in urls)
    return sum(map(int, re.findall(r"^leasegrid_sent_bytes_total\S* (\d+)", pages, re.M)))


async def is_light(c, db, sql):
    """A flush or a move may spoil any one try. The labels would spoil them all."""
    for _ in range(30):
        before = sent(c)
        assert (await db.q(sql))[-1] == ["new"]
        if sent(c) - before < 600_000:
            return True
    return False


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        # One of the two may own the rows.
        both = [await connect(c, 1), await connect(c, 2)]
        await both[0].q(TABLES)
        heavy = [sql for sql in READS for db in both if not await is_light(c, db, sql)]
        named = await both[1].q("SELECT length(label) FROM shipments WHERE id = 3 AND label > ''")
        return verdict("no read that sends the labels", (heavy, named), not heavy and named == [[str(32 * PIECES)]])


sys.exit(asyncio.run(main()))
