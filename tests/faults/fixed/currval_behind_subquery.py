"""`currval` in RETURNING gives each row the value that its own default drew, also where the call needs the value of a
subquery. The control has no subquery."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        assert await ask(c, 1, "CREATE TABLE t (id serial, v int); CREATE TABLE o (k int, x int)") == []
        x = "NULL" if os.environ.get("CONTROL") else "(SELECT x FROM o WHERE k = v)"
        got = await ask(c, 1, f"INSERT INTO t (v) VALUES (1), (2) RETURNING coalesce({x}, currval('t_id_seq'))")
        return verdict([["1"], ["2"]], got, got == [["1"], ["2"]])


sys.exit(asyncio.run(main()))
