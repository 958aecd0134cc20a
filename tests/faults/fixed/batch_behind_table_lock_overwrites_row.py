"""A driver's batch inserts keys 5 and 4 in the middle of a transaction, and waits behind a `LOCK TABLE`. Row 5 is already there,
so it must fail with 23505. On a table with a unique column where nothing clashes, it must commit. In the control the inserts are sent one at a time."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError, _error, _frame
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
KEPT = ("23505", [["5", "old"]])
# The second column, what is done to the table meanwhile, the batch's keys, and the right end.
CASES = {
    "locked": ("v text", "LOCK TABLE {}", [5, 4], KEPT),
    "no_clash": ("v text UNIQUE", "LOCK TABLE {}", [6, 7], ("ok", [["5", "old"], ["6", "new6"], ["7", "new7"]])),
}


def step(table, key):
    parse = _frame(b"P", f"\0INSERT INTO {table} VALUES ({key}, 'new{key}')\0\0\0".encode())
    return parse + _frame(b"B", bytes(8)) + _frame(b"E", bytes(5))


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
        other, ours, got = await connect(c, 1), await connect(c, 2), {}
        for table, (column, lock, keys, _) in CASES.items():
            await ours.q(f"CREATE TABLE {table} (id int PRIMARY KEY, {column})")
            steps = [step(table, key) for key in keys]
            await send(ours, steps)  # so that their plans are cached, as a prepared statement's is
            await ours.q(f"DELETE FROM {table}; INSERT INTO {table} VALUES (5, 'old')")
            await other.q(f"BEGIN; {lock.format(table)}")
            await ours.q("BEGIN; SELECT 1")
            batch = asyncio.create_task(send(ours, steps if CONTROL else [b"".join(steps)]))
            await asyncio.sleep(1)
            await other.q("COMMIT")
            said = await batch
            try:
                await ours.q("COMMIT")
            except PgError as error:
                said = error.code
            got[table] = (said, [list(row) for row in await other.q(f"SELECT * FROM {table} ORDER BY id")])
        expected = {table: case[-1] for table, case in CASES.items()}
        return verdict(expected, got, got == expected)


sys.exit(asyncio.run(main()))
