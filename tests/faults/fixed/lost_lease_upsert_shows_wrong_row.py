"""A transaction changes a row, its node stalls, and another client changes that row's unique column. The transaction has
lost its lease, but an INSERT .. ON CONFLICT on the new value follows the other's entry to its own row, and RETURNING shows
a row that does not have that value. In the control the other client changes a different row."""

import asyncio
import os
import signal
import sys

from lib import ask, cluster, connect, verdict
from pg import PgError

CHANGED = 2 if os.environ.get("CONTROL") == "1" else 1
UPSERT = "INSERT INTO t VALUES (3, 30, 0) ON CONFLICT (k) DO UPDATE SET v = t.v + 1 RETURNING k"


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16") as c:
        await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY, k int UNIQUE, v int)")
        await ask(c, 1, "INSERT INTO t VALUES (1, 10, 0), (2, 20, 0)")
        owners = {int(owner) for [owner] in await ask(c, 1, "SELECT owner FROM leasegrid.tablets")}
        stalls, other = [n for n in reversed(c.members) if n not in owners][:2]
        db = await connect(c, stalls)
        await db.q("BEGIN; UPDATE t SET v = 1 WHERE id = 1")
        c.signal(stalls, signal.SIGSTOP)
        assert await ask(c, other, f"UPDATE t SET k = 30 WHERE id = {CHANGED} RETURNING k") == [["30"]]
        c.signal(stalls, signal.SIGCONT)
        await asyncio.sleep(1)
        try:
            got = await db.one(UPSERT)
        except PgError as e:
            got = e.code
        return verdict("k = 30, or 40001", got, got in ("30", "40001"))


sys.exit(asyncio.run(main()))
