"""A transaction whose lease was lost with its owner should fail with 40001, which clients retry (and which the node
retries by itself for a message with no BEGIN). But it goes on computing from the row that it was granted, and
reports what follows from that as the client's own fault: `UPDATE t SET u = u + 1` of a table's only row fails with
23505, "duplicate key", and an upsert fails with XX000, "an index entry has no row". No order of the transactions
could give either answer."""

import asyncio
import os
import sys

from lib import ask, cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL") == "1"
BUMP = "UPDATE t SET u = u + 1 WHERE k = 1"
UPSERT = "INSERT INTO t VALUES (2, 100) ON CONFLICT (u) DO "


async def outcome(conn, sql):
    try:
        await conn.q(sql)
        return "ok"
    except PgError as e:
        return f"{e.code} {e.text}"


async def case(c, name, holds, rival, then, one_message=False):
    """`holds` takes a lease, whose owner is restarted; `rival` gets the key; the first transaction goes on with `then`."""
    await ask(
        c, 1, "DROP TABLE IF EXISTS t; CREATE TABLE t (k int PRIMARY KEY, u int UNIQUE); INSERT INTO t VALUES (1, 100)"
    )
    probe = await connect(c, 1)
    tablets = await probe.q("SELECT table_name, owner FROM leasegrid.tablets")
    owners = {int(owner) for table, owner in tablets if table in ("t", "t_u_key")}
    node = next(i for i in c.members if i not in owners)
    a, b = await connect(c, node), await connect(c, node)
    if one_message:
        first = asyncio.create_task(outcome(a, f"{holds}; SELECT pg_sleep(6); {then}"))
        await asyncio.sleep(0.5)
    else:
        await a.q("BEGIN; " + holds)
    if not CONTROL:
        c.kill(*owners)
        [c.start(i) for i in owners]
    second = asyncio.create_task(outcome(b, rival))
    await asyncio.wait([second], timeout=4)
    got = await (first if one_message else outcome(a, then + "; COMMIT"))
    a.close()
    print(f"{name}: {got}   (the rival: {await second})")
    assert not c.wait_healthy(60)
    return got[:5]


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8") as c:
        got = [
            await case(c, "a block", "SELECT * FROM t WHERE k = 1 FOR UPDATE", BUMP, BUMP),
            await case(c, "one message", "SELECT * FROM t WHERE k = 1 FOR UPDATE", BUMP, BUMP, True),
            await case(c, "an upsert", UPSERT + "NOTHING", "DELETE FROM t WHERE k = 1", UPSERT + "UPDATE SET u = 101"),
        ]
        return verdict("ok, 40001 or 40P01 in each case", got, set(got) <= {"ok", "40001", "40P01"})


sys.exit(asyncio.run(main()))
