"""Every term of a batch is meant to start at the reply. With a request_id, the node first asks the owner about all the
keys once more, a thousand to a round, while their terms run. So a large batch is handed over with leases that have
already ended. It takes no fault, and the same batch without a request_id is live."""

import asyncio
import os
import sys

from lib import cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL")


async def code(conn, sql):
    try:
        return await conn.q(sql) or conn.tag
    except PgError as e:
        return e.code


async def main():
    with cluster("--memory-mib 600") as c:
        db, got = await connect(c, 1), []
        await db.q("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
        for job in range(8):
            name = "NULL" if CONTROL else f"'job {job}'"
            call = f"lease_acquire('t', i, ttl => '400 ms', request_id => {name})"
            if await code(db, f"SELECT count({call}) FROM generate_series(1, 90000) i") == [["90000"]]:
                got.append(await code(db, "SELECT id FROM t WHERE id = 1"))
            await db.q("SELECT lease_release()")
        return verdict("no 55L01 right after the reply", got, got and "55L01" not in got)


sys.exit(asyncio.run(main()))
