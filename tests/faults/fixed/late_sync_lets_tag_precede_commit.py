"""An INSERT's Sync arrives after its Execute has run. Its commit fails, so the client must get the error and no tag."""

import asyncio
import sys

from lib import connect, verdict
from pg import _error, _frame
from shared import shared_cluster


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        conn, got = await connect(c, 1), []
        await conn.q("CREATE TABLE t (id int PRIMARY KEY, up int REFERENCES t INITIALLY DEFERRED)")
        parse = _frame(b"P", b"\0INSERT INTO t VALUES (1, 2)" + bytes(3))
        conn.w.write(parse + _frame(b"B", bytes(8)) + _frame(b"E", bytes(5)))
        await asyncio.sleep(0.5)
        conn.w.write(_frame(b"S", b""))
        while (message := await conn._next())[0] != b"Z":
            if message[0] in (b"C", b"E"):
                got.append(message[1] if message[0] == b"C" else _error(message[1]).code)
        return verdict(["23503"], got, got == ["23503"])


sys.exit(asyncio.run(main()))
