"""A prepared statement reads its date and time literals again at each execution, by the settings of that moment.
PostgreSQL reads them once, when it prepares. So after SET TIME ZONE or SET DateStyle the same statement saves
another instant or another day."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def answer(conn, sql):
    """The rows, or the SQLSTATE."""
    try:
        return await conn.q(sql)
    except PgError as e:
        return e.code


async def main():
    with shared_cluster("--memory-mib 512 --row-cache-mib 32", 6) as c:
        conn = await connect(c, 1)
        await conn.q("SET TIME ZONE 'UTC'; CREATE TABLE t (at timestamptz, day date)")
        await conn.q("PREPARE p AS INSERT INTO t VALUES ('2024-01-01 00:00', '01/02/2003')")
        if not CONTROL:
            await conn.q("SET TIME ZONE 'Asia/Tokyo'; SET DateStyle = 'DMY'")
        await conn.q("EXECUTE p; SET TIME ZONE 'UTC'")
        got, expected = await conn.q("SELECT * FROM t"), [["2024-01-01 00:00:00+00", "2003-01-02"]]
        return verdict(f"{expected}, as in PostgreSQL 18", got, got == expected)


sys.exit(asyncio.run(main()))
