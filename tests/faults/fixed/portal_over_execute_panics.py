"""A driver's cursor over `EXECUTE p` remembers p's columns from when it was opened. If p is prepared again with
more columns before the cursor is read, its second fetch panics in the node (index out of bounds) and the connection
is dropped without a message. PostgreSQL gives an error."""

import asyncio
import os
import re
import struct
import sys

from lib import cluster, connect, verdict
from pg import PgError
from pg import _frame as frame

AGAIN = (
    "SELECT 7 FROM generate_series(1, 3)" if os.environ.get("CONTROL") else "SELECT 7, 8, 9 FROM generate_series(1, 3)"
)


async def exchange(db, messages):
    db.w.write(messages + frame(b"S", b""))
    seen = b""
    try:
        while not seen.endswith(b"Z"):
            seen += (await db._next())[0]
    except PgError:
        return seen.decode() + ", then the connection broke"
    return seen.decode()


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16") as c:
        db = await connect(c, 1)
        await db.q("PREPARE p AS SELECT 1 FROM generate_series(1, 3); BEGIN")
        await exchange(db, frame(b"P", b"\0EXECUTE p\0\0\0") + frame(b"B", b"x\0\0" + bytes(6)))
        await db.q(f"DEALLOCATE p; PREPARE p AS {AGAIN}")
        got = await exchange(db, 2 * frame(b"E", b"x\0" + struct.pack("!i", 1)))
        await asyncio.sleep(0.5)
        panics = re.findall("panicked at .*", open(f"{c.root}/node-1.log").read())
        return verdict("rows or an error, and no panic", (got, panics), got.endswith("Z") and not panics)


sys.exit(asyncio.run(main()))
