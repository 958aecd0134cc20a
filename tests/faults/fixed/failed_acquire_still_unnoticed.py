"""A write that is sent behind an acquire which never got to its key must be refused. It is saved if the acquire is
an EXECUTE whose name has a character such as `-`, or follows a comment. A TRUNCATE is saved behind any such acquire.
The control has a plain name and a DELETE."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import _error, _frame
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


def synced(sql):
    """Parse, Bind, Execute and Sync."""
    parse = _frame(b"P", b"\0" + sql.encode() + bytes(3))
    return parse + _frame(b"B", bytes(8)) + _frame(b"E", bytes(5)) + _frame(b"S", b"")


async def outcome(conn):
    """What comes before the next ReadyForQuery."""
    said = []
    while (message := await conn._next())[0] != b"Z":
        if message[0] == b"E":
            said.append(_error(message[1]).code)
        elif message[0] == b"D":
            said.append(message[1][6:].decode() or "NULL")
    return " ".join(said) or "ok"


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        client, got = await connect(c, 1), []
        await client.q("CREATE TABLE t (id int PRIMARY KEY)")
        for name in ("take", '"get-row"'):
            await client.q(f"PREPARE {name} AS SELECT lease_acquire('t', 1, wait => $1)")
        delete = "DELETE FROM t WHERE id = 1"
        cases = [('"get-row"', delete), ("/* job 7 */ take", delete), ("take", "TRUNCATE t")]
        for name, write in [("take", delete)] * 3 if CONTROL else cases:
            await client.q("INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING")
            client.w.write(synced(f"EXECUTE {name} ('soon')") + synced(write))
            got.append([await outcome(client), await outcome(client), await client.one("SELECT count(*) FROM t")])
        expected = [["22007", "55L01", "1"]] * 3
        return verdict(expected, got, got == expected)


sys.exit(asyncio.run(main()))
