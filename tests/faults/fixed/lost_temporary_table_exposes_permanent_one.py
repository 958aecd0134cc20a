"""A session works on a temporary copy of a table, under the same name. Its node is paused for 19 s, so the others drop
that copy, and the session should end with 57P01. But its next statement, sent meanwhile, makes another temporary table.
The session then goes on, and its DELETE empties the permanent table. In the control that statement is a plain query."""

import asyncio
import os
import signal
import sys

from lib import ask, cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL")


async def outcome(conn, sql):
    try:
        await conn.q(sql)
        return conn.tag
    except PgError as e:
        return e.code


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16") as c:
        await ask(c, 1, "CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders SELECT generate_series(1, 100)")
        owners = {int(row[0]) for row in await ask(c, 1, "SELECT owner FROM leasegrid.tablets")}
        node, other = [n for n in reversed(c.members) if n not in owners][:2]
        job = await connect(c, node)
        await job.q("CREATE TEMP TABLE orders AS SELECT * FROM public.orders")
        c.freeze(node)
        next_step = "SELECT count(*) FROM orders" if CONTROL else "CREATE TEMP TABLE notes (line text)"
        sent = asyncio.create_task(outcome(job, next_step))
        await asyncio.sleep(19)
        c.signal(node, signal.SIGCONT)
        told = [await sent]
        await asyncio.sleep(3)
        told.append(await outcome(job, "DELETE FROM orders"))
        left = await ask(c, other, "SELECT count(*) FROM public.orders")
        return verdict(
            "public.orders keeps its 100 rows", f"{left}, and the session was told {told}", left == [["100"]]
        )


sys.exit(asyncio.run(main()))
