"""A locking statement that is cancelled on a tablet which has been idle for a second still gets its leases, after
its transaction has been rolled back. The row then stays locked for 3 s, where the manual says a round trip. No
session holds it, and nothing else is running."""

import asyncio
import os
import sys

from lib import cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    with cluster("--memory-mib 512 --row-cache-mib 32") as c:
        a, b = await connect(c, 1), await connect(c, 2)
        await a.q("CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0), (2, 0)")
        cancelled = 0
        for _ in range(15):
            await asyncio.sleep(1.5)
            if CONTROL:
                await b.q("UPDATE t SET v = v + 1 WHERE id = 2")
            try:
                await a.q("BEGIN; SET LOCAL statement_timeout = '1ms'; SELECT * FROM t WHERE id = 1 FOR UPDATE")
            except PgError as e:
                assert e.code == "57014", e
                cancelled += 1
            await a.q("ROLLBACK")
            await asyncio.sleep(1)
            try:
                await b.q("SELECT * FROM t WHERE id = 1 FOR UPDATE NOWAIT")
            except PgError as e:
                return verdict(
                    "the row is free a second after ROLLBACK",
                    f"{e.code}: {await b.q('SELECT * FROM leasegrid.leases')}",
                    False,
                )
        return verdict("the row is free a second after ROLLBACK", f"it was; {cancelled} of 15 were cancelled", True)


sys.exit(asyncio.run(main()))
