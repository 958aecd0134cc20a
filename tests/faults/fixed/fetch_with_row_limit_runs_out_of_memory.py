"""FETCH ALL under an Execute's row limit, as drivers send it when a fetch size is set, keeps all its rows in memory, and
fails for a large cursor. Without the limit, as in the control, the same rows are streamed."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import _error, _frame
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        conn = await connect(c, 1)
        await conn.q("BEGIN; DECLARE c CURSOR FOR SELECT g, repeat('x', 500) || g FROM generate_series(1, 400000) g")
        execute = _frame(b"E", b"p\0" + (0 if CONTROL else 5000).to_bytes(4, "big")) + _frame(b"S", b"")
        conn.w.write(_frame(b"P", b"\0FETCH ALL c" + bytes(3)) + _frame(b"B", b"p" + bytes(8)))
        rows, error, more = 0, None, True
        while more:
            conn.w.write(execute)
            more = False
            while (message := await conn._next())[0] != b"Z":
                rows += message[0] == b"D"
                more |= message[0] == b"s"
                error = _error(message[1]) if message[0] == b"E" else error
        return verdict("400000 rows", f"{rows} rows, error {error}", rows == 400000)


sys.exit(asyncio.run(main()))
