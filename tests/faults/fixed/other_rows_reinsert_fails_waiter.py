"""At READ COMMITTED, a locking cursor waits for a plain update of its row. It fails with 40001 if any other row of that
tablet was deleted and inserted meanwhile, although it never reads that one. So does a write that has made a lease call.
In the control the other row is updated."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def until_waiting(conn, task):
    """Until `task` waits for a lease, or has ended."""
    while not task.done() and not await conn.q(
        "SELECT 1 FROM pg_stat_activity WHERE cardinality(pg_blocking_pids(pid)) > 0"
    ):
        await asyncio.sleep(0.05)
    await asyncio.sleep(0.3)


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        holder, client, other, got = await connect(c, 1), await connect(c, 2), await connect(c, 3), []
        await holder.q("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1), (2, 0)")
        for sql in (
            "BEGIN; DECLARE c CURSOR FOR SELECT id FROM t WHERE n > 0 FOR UPDATE; FETCH ALL c",
            "WITH l AS (SELECT lease_renew()) UPDATE t SET n = n + 1 FROM l WHERE n > 0 RETURNING id",
        ):
            await holder.q("BEGIN; UPDATE t SET n = n + 1 WHERE id = 1")
            answer = asyncio.create_task(client.q(sql))
            await until_waiting(other, answer)
            replace = "DELETE FROM t WHERE id = 2; INSERT INTO t VALUES (2, 0)"
            await other.q("UPDATE t SET n = 0 WHERE id = 2" if CONTROL else replace)
            await holder.q("COMMIT")
            try:
                got.append(await answer)
            except PgError as error:
                got.append(str(error))
            await client.q("ROLLBACK")
        return verdict([[["1"]]] * 2, got, got == [[["1"]]] * 2)


sys.exit(asyncio.run(main()))
