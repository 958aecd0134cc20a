"""A zone abbreviation is always read as the US one, also in a session whose own zone has that abbreviation. With
TimeZone = Asia/Shanghai, 'Mon Jul 01 12:00:00 CST 2024' (as Java and date(1) print it there) is saved 14 hours
late, and PST in Asia/Manila 16 hours late, with no error. PostgreSQL 18 looks in the session's zone first."""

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
        await conn.q("CREATE TABLE t (id int PRIMARY KEY, at timestamptz)")
        for n, (zone, name) in enumerate([("Asia/Shanghai", "CST"), ("Asia/Manila", "PST")]):
            await conn.q(f"SET TIME ZONE '{zone}'")
            await conn.q("COPY t FROM STDIN", f"{n}\tMon Jul 01 12:00:00 {'+08' if CONTROL else name} 2024\n".encode())
        got, expected = await conn.q("SELECT at FROM t ORDER BY id"), [["2024-07-01 12:00:00+08"]] * 2
        return verdict(f"{expected}, as in PostgreSQL 18", got, got == expected)


sys.exit(asyncio.run(main()))
