"""A transaction locks two tables and sets each one's sequence to its maximum. Its node stalls between the two calls, so
it loses the locks and an insert draws a value. The second `setval` must then fail with 40001, as a first one does.
Otherwise it winds the sequence back for good, and a serial value repeats. The control leaves out the first `setval`."""

import asyncio
import os
import signal
import sys

from lib import ask, cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16 --threads 1") as c:
        for table in "ab":
            await ask(c, 1, f"CREATE TABLE {table} (n serial, v int); INSERT INTO {table} (v) VALUES (1), (2)")
        owners = {int(owner) for [owner] in await ask(c, 1, "SELECT owner FROM leasegrid.tablets")}
        stalls, other = [n for n in reversed(c.members) if n not in owners][:2]
        holder, writer = await connect(c, stalls), await connect(c, other)
        await holder.q("BEGIN; LOCK TABLE a, b")
        if not CONTROL:
            await holder.q("SELECT setval('a_n_seq', (SELECT max(n) FROM a))")
        c.signal(stalls, signal.SIGSTOP)
        await writer.q("BEGIN; INSERT INTO b (v) VALUES (3)")
        c.signal(stalls, signal.SIGCONT)
        try:
            answer = await holder.one("SELECT setval('b_n_seq', (SELECT max(n) FROM b))")
        except PgError as error:
            answer = error.code
        await holder.q("ROLLBACK")
        await writer.q("COMMIT")
        await writer.q("INSERT INTO b (v) VALUES (4), (5)")
        got = [n for [n] in await writer.q("SELECT n FROM b ORDER BY v")]
        return verdict("40001, and five different values", f"{answer}, and {got}", len(set(got)) == 5)


sys.exit(asyncio.run(main()))
