"""A migration changes a view under a savepoint, and fails to, because a writer of that view is creating an
unrelated table. It goes back to its savepoint. It must then be able to commit its earlier work, and so must the
writer. In the control the writer creates nothing."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

OTHER = "SELECT 1" if os.environ.get("CONTROL") == "1" else "CREATE TABLE unrelated (id int)"


async def attempt(conn, sql):
    try:
        await conn.q(sql)
        return conn.tag
    except PgError as error:
        return str(error)


async def main(c):
    migration, writer = await connect(c, 1), await connect(c, 2)
    await writer.q("CREATE TABLE t (id int); CREATE VIEW v AS SELECT 1 AS id")
    await writer.q("BEGIN; INSERT INTO t SELECT * FROM v")
    await migration.q("BEGIN; CREATE TABLE one (id int); SAVEPOINT s; SET LOCAL lock_timeout = '2s'")
    change = asyncio.create_task(attempt(migration, "CREATE OR REPLACE VIEW v AS SELECT 2 AS id"))
    await asyncio.sleep(0.5)
    other = asyncio.create_task(attempt(writer, f"{OTHER}; SELECT pg_sleep(3); COMMIT"))
    print("the change:", await change)
    await migration.q("ROLLBACK TO s")
    await asyncio.wait([other], timeout=3)
    got = [await attempt(migration, "CREATE TABLE two (id int); COMMIT"), await other]
    return verdict(["COMMIT"] * 2, got, got == ["COMMIT"] * 2)


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(asyncio.wait_for(main(c), 60)))
