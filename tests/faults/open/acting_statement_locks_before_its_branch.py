"""A locking subquery takes its leases though no row reaches its branch, if a random value picks the branch, or the
statement calls a function that acts. The control has neither."""

import asyncio
import os
import sys

from lib import ask, cluster, connect, verdict

CONTROL = os.environ.get("CONTROL") == "1"
VALUE = "CASE WHEN {} < 0 THEN (SELECT id FROM t FOR UPDATE NOWAIT) END"
QUERIES = [f"SELECT {VALUE.format('random()')} FROM t", f"SELECT {VALUE.format('id')}, pg_sleep(0) FROM t"]


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        assert await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)") == []
        holder = await connect(c, 1)
        await holder.q("BEGIN; SELECT FROM t FOR UPDATE")
        got = [await ask(c, 1, sql) for sql in ([f"SELECT {VALUE.format('id')} FROM t"] if CONTROL else QUERIES)]
        return verdict("NULL for each, as in PostgreSQL 18", got, all(own[0][0] is None for own in got))


sys.exit(asyncio.run(main()))
