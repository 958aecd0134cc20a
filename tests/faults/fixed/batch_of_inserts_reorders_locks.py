"""Two transactions touch keys 5 and 4 in that order: one deletes them, and the other inserts them in a driver's batch. In
PostgreSQL the insert waits at 5 and both commit. Here the batch leases 4 first, and one of them gets 40P01. In the control
the inserts are sent one at a time."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError, _error, _frame
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
INSERT = "INSERT INTO t VALUES ({})"


def step(key):
    parse = _frame(b"P", b"\0" + INSERT.format(key).encode() + b"\0\0\0")
    return parse + _frame(b"B", bytes(8)) + _frame(b"E", bytes(5))


async def insert(conn, groups):
    said = "ok"
    for keys in groups:
        conn.w.write(b"".join(map(step, keys)) + _frame(b"S", b""))
        while (message := await conn._next())[0] != b"Z":
            if message[0] == b"E":
                said = _error(message[1]).code
    return said


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        deleter, inserter = await connect(c, 1), await connect(c, 2)
        await deleter.q("CREATE TABLE t (id int PRIMARY KEY)")
        await insert(inserter, [[5, 4]])  # so that their plans are cached, as a prepared statement's is
        await deleter.q("BEGIN; DELETE FROM t WHERE id = 5")
        await inserter.q("BEGIN; SELECT 1")
        inserting = asyncio.create_task(insert(inserter, [[5], [4]] if CONTROL else [[5, 4]]))
        await asyncio.sleep(1)
        try:
            await deleter.q("DELETE FROM t WHERE id = 4; COMMIT")
            deleted = "ok"
        except PgError as error:
            deleted = error.code
        got = (deleted, await inserting)
        return verdict(("ok", "ok"), got, got == ("ok", "ok"))


sys.exit(asyncio.run(main()))
