"""A holder's upsert finds its row by a unique index, and the holder freezes. Its lease is revoked, and its successor must then be able
to change that unique value. In the control the holder finds the row by its key."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
UPSERT = "INSERT INTO t VALUES (1, 1, 10) ON CONFLICT (u) DO UPDATE SET n = 1"


async def main():
    with shared_cluster() as c:
        frozen, successor = await connect(c, 1), await connect(c, 2)
        await frozen.q("CREATE TABLE t (id int PRIMARY KEY, n int, u int UNIQUE); INSERT INTO t VALUES (1, 0, 10)")
        await frozen.q("SELECT lease_acquire('t', 1, ttl => '1 min')")
        await frozen.q(f"BEGIN; {'UPDATE t SET n = 1 WHERE id = 1' if CONTROL else UPSERT}")
        await successor.q("SELECT lease_revoke('t', 1); SET lock_timeout = '5 s'")
        try:
            got = await successor.one("UPDATE t SET u = 12 WHERE id = 1 RETURNING u")
        except PgError as error:
            got = error.code
        await frozen.q("ROLLBACK; SELECT lease_release()")
        return verdict("12", got, got == "12")


sys.exit(asyncio.run(main()))
