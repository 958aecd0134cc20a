"""Nothing makes a view's change wait for CREATE TABLE AS, which gives up with 40001 once ten tries were overtaken.
PostgreSQL would lock the view."""

import asyncio
import os
import sys

from lib import ask, connect, verdict
from shared import shared_cluster

CHANGE = "CREATE OR REPLACE VIEW shown AS SELECT amount / {0} AS price FROM prices; UPDATE prices SET amount = 5 * {0}"


async def report(c):
    sql = "CREATE TABLE report_{} AS SELECT price FROM shown"
    return [failure for n in range(30) if (failure := await ask(c, 2, sql.format(n)))]


async def main():
    with shared_cluster("--memory-mib 256 --threads 1", 6) as c:
        conn, unit = await connect(c, 1), 1
        await conn.q("CREATE TABLE prices (id int PRIMARY KEY, amount int); INSERT INTO prices VALUES (1, 0)")
        await conn.q(CHANGE.format(unit))
        reports = asyncio.create_task(report(c))
        while not reports.done() and not os.environ.get("CONTROL"):
            await conn.q(CHANGE.format(unit := unit + 1))
        failures = await reports
        return verdict([], failures[:1], not failures)


sys.exit(asyncio.run(main()))
