"""`nullif(date, timestamptz)` depends on the session's time zone, yet it is accepted in an index. A session in
another zone then misses rows through the index. PostgreSQL 18 refuses the index with 42P17, which also passes here.
The control has no index."""

import asyncio
import os
import sys

from lib import ask, connect, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        db = await connect(c, 1)
        await db.q("CREATE TABLE jobs (id int PRIMARY KEY, due date, done timestamptz)")
        if not CONTROL:
            print("CREATE INDEX:", await ask(c, 1, "CREATE INDEX ON jobs (nullif(due, done))"))
        await db.q("SET timezone = 'UTC'")
        await db.q("INSERT INTO jobs VALUES (1, '2020-01-01', '2020-01-01 00:00+00')")
        await db.q("SET timezone = 'Asia/Tokyo'")
        found = await db.q("SELECT id FROM jobs WHERE nullif(due, done) = '2020-01-01'")
        return verdict([["1"]], found, found == [["1"]])


sys.exit(asyncio.run(main()))
