"""A block declares a cursor FOR UPDATE, and sends FETCH ALL with a row limit, as a driver with a fetch size does. After
the first two rows it updates the fourth, and then reads the rest of that one result. PostgreSQL has locked all six rows
by then, and gives them all. Here another session can take the later rows, and the fourth never comes.

With CONTROL=1 it sends FETCH 100 instead."""

import asyncio
import os
import struct
import sys

from lib import ask, connect, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


def message(kind, body):
    return kind + struct.pack("!i", len(body) + 4) + body


async def execute(db, limit, sql=None):
    """The next rows of the portal `p`, which `sql` opens."""
    if sql:
        db.w.write(message(b"P", b"\0" + sql.encode() + b"\0\0\0") + message(b"B", b"p\0\0" + bytes(6)))
    db.w.write(message(b"E", b"p\0" + struct.pack("!i", limit)) + message(b"S", b""))
    rows = []
    while (answer := await db._next())[0] != b"Z":
        assert answer[0] != b"E", answer
        if answer[0] == b"D":
            rows.append(int(answer[1][6:]))
    return rows


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        db = await connect(c, 1)
        await db.q(
            "CREATE TABLE orders (id int PRIMARY KEY, n int); INSERT INTO orders SELECT generate_series(1, 6), 0"
        )
        await db.q("BEGIN; DECLARE due CURSOR FOR SELECT id FROM orders ORDER BY id FOR UPDATE")
        rows = await execute(db, 2, f"FETCH {100 if CONTROL else 'ALL'} FROM due")
        free = await ask(c, 2, "SELECT id FROM orders ORDER BY id FOR UPDATE SKIP LOCKED")
        await db.q("UPDATE orders SET n = 1 WHERE id = 4")
        got = {"fetched": rows + await execute(db, 100), "free for others": free}
        expected = {"fetched": [1, 2, 3, 4, 5, 6], "free for others": []}
        return verdict(expected, got, got == expected)


sys.exit(asyncio.run(main()))
