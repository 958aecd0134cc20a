"""At READ COMMITTED, with no fault, LOCK TABLE fails with 40001 if it has waited behind a change of that table,
even as a block's first statement. So of two jobs that each run BEGIN; LOCK TABLE t; TRUNCATE t; ..., the second
fails. A lone CREATE TABLE AS fails in the same way. Only planned statements are retried by the node. PostgreSQL
runs both."""

import asyncio
import os
import sys

from lib import cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        a, b, bad = await connect(c, 1), await connect(c, 2), 0
        await a.q("CREATE TABLE t (id int PRIMARY KEY)")
        for begin, sql in ("BEGIN", "LOCK TABLE t"), ("", "CREATE TABLE u AS SELECT * FROM t WHERE id = 1 FOR SHARE"):
            await a.q(
                "BEGIN; LOCK TABLE t; " + ("DELETE FROM t" if CONTROL else "TRUNCATE t") + "; INSERT INTO t VALUES (1)"
            )
            await b.q(begin)
            waiting = asyncio.create_task(b.q(sql))
            await asyncio.sleep(1)
            await a.q("COMMIT")
            try:
                await waiting
                got = "it succeeds"
            except PgError as e:
                got = str(e)
            await b.q("ROLLBACK")
            bad += verdict(f"{sql} succeeds", got, got == "it succeeds")
        return int(bad > 0)


sys.exit(asyncio.run(main()))
