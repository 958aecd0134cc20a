"""A column is generated from AT TIME ZONE 'CST', and is NULL. A session in Shanghai writes its source again, for which
the expression gives a date. PostgreSQL 18 stores that, but here the NULL stays. With CONTROL=1 it was not NULL."""

import asyncio
import os
import sys

from lib import connect, verdict
from shared import shared_cluster

NONE = "2000-01-01" if os.environ.get("CONTROL") == "1" else "2019-12-31"
DAY = f"nullif((at AT TIME ZONE 'CST')::date, '{NONE}')"


async def main(c):
    db = await connect(c, 1)
    await db.q(f"CREATE TABLE t (at timestamptz, day date GENERATED ALWAYS AS ({DAY}) STORED)")
    await db.q("INSERT INTO t VALUES ('2020-01-01 00:00+00')")
    await db.q("SET TimeZone = 'Asia/Shanghai'")
    [[expected, got]] = await db.q(f"UPDATE t SET at = at RETURNING {DAY}, day")
    return verdict(expected, got, got == expected)


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(asyncio.wait_for(main(c), 120)))
