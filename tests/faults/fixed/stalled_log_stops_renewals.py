"""The nodes log to a pipe whose reader stalls, as journald does on a busy disk. A node then dies, which all others
log. Leases must still be renewed, and the lines arrive once the reader goes on. In the control the pipe has room."""

import asyncio
import fcntl
import os
import sys
import tempfile
from contextlib import suppress

from cluster import Cluster
from lib import ask, cluster, connect, verdict

plain_spawn = Cluster.spawn


async def main(c):
    assert await ask(c, 1, "CREATE TABLE t (k int PRIMARY KEY)") == []
    [[owner]] = await ask(c, 1, "SELECT owner FROM leasegrid.tablets WHERE table_name = 't'")
    holder, dead = await connect(c, 1), 7 if owner == "8" else 8
    await holder.q("SELECT lease_acquire('t', 1)")
    with suppress(BlockingIOError):
        while not os.environ.get("CONTROL"):
            os.write(pipe, bytes(4096))
    c.kill(dead)
    for _ in range(20):
        await asyncio.wait_for(holder.q("SELECT lease_renew()"), 10)
        await asyncio.sleep(0.1)
    log = b""
    async with asyncio.timeout(20):
        while f"lost the connection to node {dead}".encode() not in log.rpartition(b"\0")[2]:
            await asyncio.sleep(0.1)
            with suppress(BlockingIOError):
                log += os.read(pipe, 1 << 20)
    got = await ask(c, 1, "INSERT INTO t VALUES (2)")
    return verdict("renewals and writes go on", got, got == [])


with tempfile.TemporaryDirectory() as folder:
    os.mkfifo(f"{folder}/log")
    pipe = os.open(f"{folder}/log", os.O_RDWR | os.O_NONBLOCK)
    fcntl.fcntl(pipe, fcntl.F_SETPIPE_SZ, 1 << 20)
    Cluster.spawn = lambda c, node, command: plain_spawn(
        c, node, ["sh", "-c", f'exec "$@" 2>{folder}/log', "sh", *command]
    )
    with cluster("--memory-mib 256 --row-cache-mib 16") as c:
        sys.exit(asyncio.run(main(c)))
