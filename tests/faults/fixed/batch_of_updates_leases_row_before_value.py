"""Two transactions keep one order: a new unique value (or a new key), and then row 9. One sends its two writes in a driver's batch.
In PostgreSQL it waits at the value and nobody fails. Here it leases row 9 first, and one gets 40P01. In the control the writes
are sent one at a time."""

import asyncio
import os
import struct
import sys

from lib import connect, verdict
from pg import PgError, _error, _frame
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
# The statement, its two runs, and the rival's two statements.
CASES = {
    "update": (
        "UPDATE t SET v = $2 WHERE id = $1",
        [(8, 50), (9, 60)],
        ["INSERT INTO t VALUES (3, 50)", "UPDATE t SET v = 70 WHERE id = 9"],
    ),
    "upsert": (
        "INSERT INTO t VALUES ($1, $2) ON CONFLICT (id) DO UPDATE SET v = excluded.v",
        [(8, 50), (9, 60)],
        ["INSERT INTO t VALUES (3, 50)", "UPDATE t SET v = 70 WHERE id = 9"],
    ),
    "falling_new_keys": (
        "UPDATE plain SET id = $2 WHERE id = $1",
        [(8, 50), (9, 40)],
        ["INSERT INTO plain VALUES (50)", "INSERT INTO plain VALUES (40)"],
    ),
}


def step(name, values):
    values = b"".join(struct.pack("!i", len(text)) + text for text in (str(v).encode() for v in values))
    return _frame(b"B", b"\0" + name.encode() + b"\0\0\0\0\2" + values + b"\0\0") + _frame(b"E", bytes(5))


async def send(conn, groups):
    said = "ok"
    for group in groups:
        conn.w.write(group + _frame(b"S", b""))
        while (message := await conn._next())[0] != b"Z":
            if message[0] == b"E" and said == "ok":
                said = _error(message[1]).code
    return said


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        rival, ours, got = await connect(c, 1), await connect(c, 2), {}
        await ours.q("CREATE TABLE t (id int PRIMARY KEY, v int UNIQUE); CREATE TABLE plain (id int PRIMARY KEY)")
        await ours.q("INSERT INTO t VALUES (8, 8), (9, 9); INSERT INTO plain VALUES (8), (9)")
        for name, (sql, runs, (first, second)) in CASES.items():
            await send(ours, [_frame(b"P", f"{name}\0{sql}\0\0\0".encode())])
            await rival.q(f"BEGIN; {first}")
            await ours.q("BEGIN; SELECT 1")
            steps = [step(name, values) for values in runs]
            batch = asyncio.create_task(send(ours, steps if CONTROL else [b"".join(steps)]))
            await asyncio.sleep(1)
            try:
                await rival.q(second)
                said = "ok"
            except PgError as error:
                said = error.code
            await rival.q("ROLLBACK")
            got[name] = (said, await batch)
            await ours.q("ROLLBACK")
        expected = {name: ("ok", "ok") for name in CASES}
        return verdict(expected, got, got == expected)


sys.exit(asyncio.run(main()))
