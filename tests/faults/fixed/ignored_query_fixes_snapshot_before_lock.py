"""At REPEATABLE READ, LOCK TABLE NOWAIT fails behind a savepoint, and the query sent after it is ignored with 25P02.
The client rolls back to the savepoint and gets the lock. No query has run, so it must see what its last holder saved.
CONTROL=1 leaves the ignored query out."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster


async def state_of(conn, sql):
    try:
        await conn.q(sql)
    except PgError as error:
        return error.code


async def main(c):
    reader, writer = await connect(c, 1), await connect(c, 2)
    await writer.q("CREATE TABLE t (id int PRIMARY KEY)")
    await reader.q("SELECT count(*) FROM t")  # Its plan is now cached.
    await writer.q("BEGIN; INSERT INTO t VALUES (1)")
    await reader.q("BEGIN ISOLATION LEVEL REPEATABLE READ; SAVEPOINT s")
    assert await state_of(reader, "LOCK TABLE t IN SHARE MODE NOWAIT") == "55P03"
    if not os.environ.get("CONTROL"):
        assert await state_of(reader, "SELECT count(*) FROM t") == "25P02"
    await reader.q("ROLLBACK TO s")
    await writer.q("COMMIT")
    await reader.q("LOCK TABLE t IN SHARE MODE")
    got = await reader.one("SELECT count(*) FROM t")
    return verdict("1", got, got == "1")


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
