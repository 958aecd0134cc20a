"""A client opens a cursor, acquires a range of its keys, and fetches 2 s later. Nobody has written anything, so it must
get its row. In the control it fetches at once."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

PAUSE = 0 if os.environ.get("CONTROL") == "1" else 2


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        a = await connect(c, 1)
        await a.q("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2)")
        await a.q("BEGIN; DECLARE c CURSOR FOR SELECT id FROM t ORDER BY id")
        await a.q("SELECT lease_acquire_range('t', 1, 9, ttl => '1 min')")
        await asyncio.sleep(PAUSE)
        try:
            got = await a.q("FETCH c")
        except PgError as error:
            got = str(error)
        return verdict([["1"]], got, got == [["1"]])


sys.exit(asyncio.run(main()))
