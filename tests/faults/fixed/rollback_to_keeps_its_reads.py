"""A query that was undone by ROLLBACK TO still fails the commit after a LOCK TABLE. The control has no query."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

CONTROL = bool(os.environ.get("CONTROL"))


async def outcome(conn, sql):
    try:
        await conn.q(sql)
        return "ok"
    except PgError as e:
        return str(e)


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        app, admin = await connect(c, 1), await connect(c, 2)
        await app.q("CREATE TABLE rates (n int); INSERT INTO rates VALUES (1)")
        await app.q(f"BEGIN; SAVEPOINT attempt; SELECT {'1' if CONTROL else 'n FROM rates'}; ROLLBACK TO attempt")
        await admin.q("BEGIN; LOCK TABLE rates; UPDATE rates SET n = 2; COMMIT")
        got = await outcome(app, "INSERT INTO rates VALUES (3); COMMIT")
        return verdict("ok", got, got == "ok")


sys.exit(asyncio.run(main()))
