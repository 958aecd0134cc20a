"""A new node is started, with an empty directory and its own address, but by mistake with the id of a node that is
up, while clients write. Unless the leader lets it in, it must be given no shard. One of the two must stop by itself."""

import asyncio
import os
import subprocess
import sys
import time

from cluster import BIN
from lib import ask, cluster, connect, verdict
from pg import PgError


def shards_in(dir):
    return os.listdir(f"{dir}/segments") if os.path.isdir(f"{dir}/segments") else []


async def write(c, node, first, saved, is_done):
    conn = await connect(c, node)
    for id in range(first, 10**9, 4):
        if is_done():
            return
        try:
            await conn.q(f"INSERT INTO t VALUES ({id * 7919 % 1000003}, '{os.urandom(12000).hex()}')")
            saved.append(id)
        except PgError:
            conn = await connect(c, node)
        await asyncio.sleep(0.004)


async def main():
    with cluster("--memory-mib 512 --row-cache-mib 16 --threads 1 --split-kib 512 --segment-kib 128") as c:
        await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY, pad text)")
        peers = ",".join(f"{m}=127.0.0.1:{c.port + c.step + m}" for m in range(1, 7))
        flags = {
            "id": 7,
            "machine": "m9",
            "dir": f"{c.root}/ninth",
            "secrets": c.secrets,
            "local-nodes": 8,
            "peers": peers,
            "peer-addr": f"127.0.0.1:{c.port + c.step + 9}",
            "sql-addr": f"127.0.0.1:{c.port + 9}",
            "http-addr": f"127.0.0.1:{c.port + 2 * c.step + 9}",
        }
        with open(f"{c.root}/ninth.log", "w") as log:
            twin = subprocess.Popen([BIN, "node", *(f"--{k}={v}" for k, v in flags.items()), *c.flags], stderr=log)
        saved, began = [], time.monotonic()

        def running():
            return sum(process.poll() is None for process in (twin, c.procs[7]))

        def has_written():
            return time.monotonic() > began + 15

        try:
            await asyncio.gather(*(write(c, n, n, saved, has_written) for n in range(1, 5)))
            while running() == 2 and time.monotonic() < began + 90:
                await asyncio.sleep(0.1)
            left = running()
        finally:
            twin.kill()
            twin.wait()
        with open(f"{c.root}/ninth.log") as log, open(f"{c.root}/node-7.log") as other:
            said = log.read()
            is_explained = "node 7 is already up at" in said + other.read()
        was_let_in = "joined; SQL" in said
        stray = 0 if was_let_in else len(shards_in(f"{c.root}/ninth"))
        print(f"{len(saved)} rows were acknowledged; the twin was let in: {was_let_in}")
        got = (left, is_explained, stray)
        return verdict("one process left, a reason, and no stray shard", got, got == (1, True, 0))


sys.exit(asyncio.run(main()))
