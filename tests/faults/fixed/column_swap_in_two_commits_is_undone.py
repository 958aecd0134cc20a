"""A transaction writes back what it read before a migration put a corrected column in place, in two commits.
The control does both renames in one."""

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
        await admin.q("CREATE TABLE accounts (id int PRIMARY KEY, balance int, cents int)")
        await admin.q("INSERT INTO accounts VALUES (1, 100, 10000)")
        await app.q("BEGIN")
        read = int(await app.one("SELECT balance FROM accounts WHERE id = 1"))
        steps = ["ALTER TABLE accounts RENAME balance TO old", "ALTER TABLE accounts RENAME cents TO balance"]

        async def migrate():
            for step in ["; ".join(steps)] if CONTROL else steps:
                await admin.q(step)

        migration = asyncio.create_task(migrate())
        await asyncio.wait([migration], timeout=3)
        wrote = await outcome(app, f"UPDATE accounts SET balance = {read + 1} WHERE id = 1; COMMIT")
        await migration
        balance = await admin.one("SELECT balance FROM accounts")
        return verdict("a balance of 10000", f"{balance}, and the reader's commit: {wrote}", balance == "10000")


sys.exit(asyncio.run(main()))
