"""CREATE TABLE AS can make a column of type regclass. A backup and a restore turn it into text. The control makes it
text from the start."""

import asyncio
import os
import sys

from cluster import cli
from lib import cluster, connect, verdict

CONTROL = os.environ.get("CONTROL") == "1"
TYPE = (
    "SELECT format_type(atttypid, NULL) FROM pg_attribute WHERE attrelid = 'inventory'::regclass AND attname = 'name'"
)


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        conn = await connect(c, 1)
        await conn.q("CREATE TABLE t (id int PRIMARY KEY)")
        await conn.q(f"CREATE TABLE inventory AS SELECT 't'::regclass{'::text' if CONTROL else ''} AS name")
        before = await conn.one(TYPE)
        assert (said := cli("backup", f"{c.root}/backup", "--url", c.url(1)))[0] == 0, said
        await conn.q("DROP TABLE inventory, t")
        assert (said := cli("restore", f"{c.root}/backup", "--url", c.url(1)))[0] == 0, said
        after = await conn.one(TYPE)
        return verdict(before, after, after == before)


sys.exit(asyncio.run(main()))
