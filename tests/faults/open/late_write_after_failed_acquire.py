"""A client sends an acquire and a write without waiting between them. The acquire fails, since the row is taken, and the
network delays the write until that error has left the node. The write, which does not call `lease_release()`, is then
saved as an ordinary one once the row is free. In the control both arrive together, and the write is refused."""

import asyncio
import os
import sys

from lib import cluster, connect, verdict
from pg import _error

CONTROL = os.environ.get("CONTROL") == "1"
WRITE = "UPDATE t SET n = 1 WHERE id = 1"


async def outcome(conn):
    """The error before the next ReadyForQuery, if there is one."""
    said = "ok"
    while (message := await conn._next())[0] != b"Z":
        if message[0] == b"E":
            said = _error(message[1]).code
    return said


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        holder, client = await connect(c, 1), await connect(c, 2)
        await holder.q("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)")
        await holder.q("SELECT lease_acquire('t', 1, ttl => '1 min')")
        client.send("SELECT lease_acquire('t', 1, wait => '1 s')")
        if CONTROL:
            client.send(WRITE)
        assert (acquired := await outcome(client)) == "55P03", acquired
        if not CONTROL:
            client.send(WRITE)  # as late as a slow network would bring it
        await holder.q("SELECT lease_release()")
        written, n = await outcome(client), await holder.one("SELECT n FROM t")
        return verdict("the write is refused, and n = 0", f"write: {written}; n = {n}", n == "0")


sys.exit(asyncio.run(main()))
