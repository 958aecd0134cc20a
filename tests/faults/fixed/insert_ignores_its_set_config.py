"""An `INSERT` of several rows casts by the time zone of its own `set_config`. The control sets it beforehand."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        assert await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY, zone text, at timestamp)") == []
        row = "set_config('timezone', 'Asia/Tokyo', true), to_timestamp(0)"
        before = "SET timezone = 'Asia/Tokyo';" if CONTROL else ""
        assert await ask(c, 1, f"{before} INSERT INTO t VALUES (1, {row}), (2, {row})") == []
        got = await ask(c, 1, "SELECT DISTINCT at FROM t")
        return verdict("09:00, as in PostgreSQL 18", got, got == [["1970-01-01 09:00:00"]])


sys.exit(asyncio.run(main()))
