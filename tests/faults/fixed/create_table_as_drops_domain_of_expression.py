"""CREATE TABLE AS keeps a time's precision through ROLLUP, greatest and current_timestamp(0), as PostgreSQL does, and
gives a domain's base type whatever the query. The control copies the bare columns."""

import asyncio
import os
import sys

from lib import cluster, connect, verdict

CONTROL = os.environ.get("CONTROL") == "1"
TYPE = "SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'copied'::regclass AND attnum = 1"
BARE = {"SELECT n FROM t": "integer", "SELECT at FROM t": "timestamp(0) without time zone"}
COMPUTED = {
    "SELECT n FROM t GROUP BY ROLLUP (n)": "integer",
    "SELECT at FROM t GROUP BY ROLLUP (at)": "timestamp(0) without time zone",
    "SELECT lag(n) OVER () FROM t": "integer",
    "SELECT greatest(at, at) FROM t": "timestamp(0) without time zone",
    "SELECT current_timestamp(0)": "timestamp(0) with time zone",
}


async def main(c):
    db = await connect(c, 1)
    await db.q("CREATE DOMAIN positive AS int CHECK (VALUE > 0); CREATE TABLE t (n positive, at timestamp(0))")
    expected, got = BARE if CONTROL else COMPUTED, {}
    for query in expected:
        await db.q(f"DROP TABLE IF EXISTS copied; CREATE TABLE copied AS {query}")
        got[query] = await db.one(TYPE)
    return verdict(expected, got, got == expected)


with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
