"""`pg_typeof(x) IN ('int', 'bigint')` fails with 42704, since a quoted regtype is not read as a cast's type is.
PostgreSQL 18 answers true. The control has `integer`."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

NAME = "integer" if os.environ.get("CONTROL") == "1" else "int"


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        got = await ask(c, 1, f"SELECT pg_typeof(1::int8) IN ('{NAME}', 'bigint')")
        return verdict([["t"]], got, got == [["t"]])


sys.exit(asyncio.run(main()))
