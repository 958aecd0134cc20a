"""The oids of a migration that was rolled back go to the next objects. A driver that remembers them then misreads values.

asyncpg takes the new array type for the enum that had its oid, and silently returns the array's bytes as a string.
"""

import asyncio
import os
import sys

import asyncpg
from lib import verdict
from shared import shared_cluster

FIRST_TRY = "CREATE TABLE ports (code text PRIMARY KEY); CREATE TYPE status AS ENUM ('new', 'paid')"
SECOND_TRY = "CREATE SEQUENCE numbers; CREATE TYPE flag AS ENUM ('cold', 'fragile')"


async def flags(url):
    db = await asyncpg.connect(url)
    await db.execute(f"BEGIN; {FIRST_TRY}")
    assert await db.fetchval("SELECT 'new'::status") == "new"
    await db.execute("COMMIT" if os.environ.get("CONTROL") else "ROLLBACK")
    await db.execute(SECOND_TRY)
    await db.execute(
        "CREATE TABLE parcels (id int PRIMARY KEY, flags flag[]); INSERT INTO parcels VALUES (1, '{cold}')"
    )
    try:
        return await db.fetchval("SELECT flags FROM parcels")
    except Exception as error:
        return repr(error)


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    got = asyncio.run(flags(c.url(1)))
sys.exit(verdict(["cold"], repr(got), got == ["cold"]))
