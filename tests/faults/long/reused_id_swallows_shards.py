"""A new node is started, with an empty directory and its own address, but by mistake with the id of a node that is
up. The leader never lets it join, yet the other nodes take its connections for the real node's, and it accepts
segment shards that are meant for that node. Once the operator has stopped it, `status` says healthy, though those
shards are on no member. The loss of two nodes then makes acknowledged rows unreadable."""

import asyncio
import os
import signal
import subprocess
import sys
import time

from cluster import BIN, cli
from lib import ask, cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL")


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
        saved, twin = [], None
        peers = ",".join(f"{m}=127.0.0.1:{c.port + c.step + m}" for m in range(1, 7))
        try:
            if not CONTROL:  # The ninth machine, whose operator left the id at 7.
                twin = subprocess.Popen(
                    [
                        BIN,
                        "node",
                        "--id",
                        "7",
                        "--machine",
                        "m9",
                        "--dir",
                        f"{c.root}/ninth",
                        "--secrets",
                        c.secrets,
                        "--local-nodes",
                        "8",
                        "--peers",
                        peers,
                        "--peer-addr",
                        f"127.0.0.1:{c.port + c.step + 9}",
                        "--sql-addr",
                        f"127.0.0.1:{c.port + 9}",
                        "--http-addr",
                        f"127.0.0.1:{c.port + 2 * c.step + 9}",
                        *c.flags,
                    ],
                    stderr=subprocess.DEVNULL,
                )
            end = time.monotonic() + 45

            def is_done():
                return time.monotonic() > end or len(saved) > 4000 or len(shards_in(f"{c.root}/ninth")) > 60

            await asyncio.gather(*(write(c, n, n, saved, is_done) for n in range(1, 5)))
        finally:
            if twin:
                twin.send_signal(signal.SIGINT)  # Ctrl-C
                twin.wait()
        taken = shards_in(f"{c.root}/ninth")
        print(f"{len(saved)} rows were acknowledged; the node that never joined took {len(taken)} shards")
        assert not (problems := c.wait_healthy(60)), problems
        print("status:", cli("status", "--dir", c.dir(1))[1].splitlines()[0])

        # Any two may go now. Take the two that share the most segments with the stray shards.
        def segment(name):
            return name.split("-")[1]

        files = {i: {segment(n) for n in shards_in(c.dir(i))} for i in c.members}
        stray = {s for s in set(map(segment, taken)) - files[7] if sum(s in own for own in files.values()) == 5}
        pair = max(
            ((a, b) for a in files for b in files if a < b and 7 not in (a, b)),
            key=lambda p: len(stray & files[p[0]] & files[p[1]]),
        )
        c.kill(*pair)
        print("two nodes are lost:", pair)
        await asyncio.sleep(3)
        got = await ask(c, 7, "SELECT count(*), sum(length(pad)) FROM t")
        return verdict(f"at least {len(saved)} rows", got, isinstance(got, list) and int(got[0][0]) >= len(saved))


sys.exit(asyncio.run(main()))
