"""With a subquery in RETURNING, the calls of one row no longer run from left to right. Those that act and do not need
the subquery run first, for all rows. So currval and nextval miss an earlier setval or nextval of their row, and
current_setting sees a later set_config, even a later row's. The control has constants in place of the subqueries."""

import asyncio
import os
import sys

from lib import connect, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        conn, got = await connect(c, 1), []
        await conn.q("CREATE TABLE t (v int); CREATE TABLE o (k int PRIMARY KEY, x int); CREATE SEQUENCE s")
        await conn.q("INSERT INTO o VALUES (1, 500), (2, NULL)")
        x = "(CASE v WHEN 1 THEN 500 END)" if CONTROL else "(SELECT x FROM o WHERE k = v)"
        for rest in (
            f"(1) RETURNING setval('s', {x}), nextval('s')",
            f"(2) RETURNING coalesce({x}, nextval('s')), currval('s')",
            f"(1), (2) RETURNING set_config('app.v', v::text, false), current_setting('app.v'), {x}",
        ):
            await conn.q("SELECT setval('s', 100)")
            got.append(await conn.q("INSERT INTO t VALUES " + rest))
        expected = [[["500", "501"]], [["101", "101"]], [["1", "1", "500"], ["2", "2", None]]]
        return verdict(expected, got, got == expected)


sys.exit(asyncio.run(main()))
