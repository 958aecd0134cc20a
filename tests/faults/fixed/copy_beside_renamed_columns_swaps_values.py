"""A COPY without a list of columns is under way, and its source is slow. Another session swaps the names of two columns,
which were the wrong way round. Before that change or after it, such a COPY fills columns by their places. Here both
succeed, and each value is saved in the other column. Failing either with 40001 would do.

With CONTROL=1 the names are swapped before the COPY begins."""

import asyncio
import os
import struct
import sys

from lib import ask, connect, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
SWAP = "ALTER TABLE orders RENAME net TO old; ALTER TABLE orders RENAME gross TO net; ALTER TABLE orders RENAME old TO gross"


def message(kind, body):
    return kind + struct.pack("!i", len(body) + 4) + body


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        db = await connect(c, 1)
        await db.q(
            "CREATE TABLE orders (id int PRIMARY KEY, net int, gross int); INSERT INTO orders VALUES (1, 120, 100)"
        )
        if CONTROL:
            await ask(c, 2, SWAP)
        db.send("COPY orders FROM STDIN")
        assert (await db._next())[0] == b"G"
        db.w.write(message(b"d", b"2\t240\t200\n"))
        change = asyncio.create_task(ask(c, 2, "SELECT" if CONTROL else SWAP))
        await asyncio.wait([change], timeout=3)
        db.w.write(message(b"c", b""))
        failed = False
        while (answer := await db._next())[0] != b"Z":
            failed |= answer[0] == b"E"
        await change
        expected = [["1", "120", "100"], ["2", "240", "200"]][: 1 if failed else 2]
        got = await ask(c, 3, "SELECT * FROM orders ORDER BY id")
        return verdict(expected, got, got == expected)


sys.exit(asyncio.run(main()))
