"""In a message of several statements, `SET LOCAL TIME ZONE` does not reach the rows of the query that follows it.
That query commits before its rows are written out, which undoes the setting. So an export meant to be in local time
is written in UTC, and one row can show two zones. PostgreSQL uses the local zone."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

SCRIPT = "SET LOCAL TIME ZONE 'Asia/Tokyo'; SELECT at, at::text FROM orders WHERE id = 1"


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16") as c:
        await ask(
            c,
            1,
            "CREATE TABLE orders (id int PRIMARY KEY, at timestamptz); INSERT INTO orders VALUES (1, '2026-12-31 20:00+00')",
        )
        got = await ask(c, 1, f"BEGIN; {SCRIPT}; COMMIT" if os.environ.get("CONTROL") else SCRIPT)
        expected = [["2027-01-01 05:00:00+09", "2027-01-01 05:00:00+09"]]
        return verdict(expected, got, got == expected)


sys.exit(asyncio.run(main()))
