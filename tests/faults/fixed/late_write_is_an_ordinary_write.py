"""A rule of docs/leases.md. A write that arrives after a failed acquire's error has left is an ordinary write: it waits
for the row's holder, and builds on what that saved. It is refused if it arrives sooner, releases a lease, or writes a
table with `require_lease`. The control's acquire succeeds, so every write is saved."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import _error
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
WRITE = "UPDATE t SET n = n + 1 WHERE id = 1"
# The table's options, the write, whether it is late, and what must come of it.
CASES = [
    ("", WRITE, True, ("ok", "11")),
    ("", WRITE, False, ("55L01", "10")),
    ("", f"{WRITE} RETURNING lease_release()", True, ("55L01", "10")),
    ("WITH (require_lease)", WRITE, True, ("55000", "10")),
]


async def outcome(conn):
    """The error before the next ReadyForQuery, if there is one."""
    said = "ok"
    while (message := await conn._next())[0] != b"Z":
        if message[0] == b"E":
            said = _error(message[1]).code
    return said


async def attempt(c, options, write, is_late):
    holder, client = await connect(c, 1), await connect(c, 2)
    await holder.q(f"DROP TABLE IF EXISTS t; CREATE TABLE t (id int PRIMARY KEY, n int) {options}")
    await holder.q("SELECT lease_acquire('t', 1, ttl => '1 min'); INSERT INTO t VALUES (1, 0)")
    finish = "UPDATE t SET n = n + 10 WHERE id = 1 RETURNING lease_release()"
    if CONTROL:
        await holder.q(finish)
    client.send("SELECT lease_acquire('t', 1, wait => '1 s')")
    if not is_late:
        client.send(write)
    assert (acquired := await outcome(client)) == ("ok" if CONTROL else "55P03"), acquired
    if is_late:
        client.send(write)
    if not CONTROL:
        await asyncio.sleep(0.3)
        assert await holder.one("SELECT n FROM t") == "0", "a write has passed the holder's lease"
        await holder.q(finish)
    written = await outcome(client)
    await client.q("SELECT lease_release()")
    return written, await holder.one("SELECT n FROM t")


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        got = [await attempt(c, *case[:3]) for case in CASES]
        expected = [("ok", "11") if CONTROL else case[3] for case in CASES]
        return verdict(expected, got, got == expected)


sys.exit(asyncio.run(main()))
