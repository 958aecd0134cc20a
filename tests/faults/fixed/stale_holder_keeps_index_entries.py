"""A holder changes an indexed column in a transaction, and freezes. Its lease is revoked, and its successor must then be able to write
the row. In the control the column has no index."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    with shared_cluster() as c:
        frozen, successor = await connect(c, 1), await connect(c, 2)
        await frozen.q("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)")
        if not CONTROL:
            await frozen.q("CREATE INDEX ON t (n)")
        await frozen.q("SELECT lease_acquire('t', 1, ttl => '1 min')")
        await frozen.q("BEGIN; UPDATE t SET n = 1 WHERE id = 1")
        await successor.q("SELECT lease_revoke('t', 1); SET lock_timeout = '5 s'")
        try:
            got = await successor.one("UPDATE t SET n = n + 2 WHERE id = 1 RETURNING n")
        except PgError as error:
            got = error.code
        await frozen.q("ROLLBACK; SELECT lease_release()")
        return verdict("2", got, got == "2")


sys.exit(asyncio.run(main()))
