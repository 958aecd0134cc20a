"""After a cluster has grown to eight machines, `status` says that it is safe, but losing two machines destroys
rows.

Segments that were written on four machines have two shards on some of them, and nothing ever spreads them. The
warning in `status` looks only at tablets' present groups, so it goes away as soon as the new machines have joined."""

import asyncio
import collections
import glob
import os
import subprocess
import sys

from cluster import BIN, Cluster
from lib import ask, cluster, verdict

CONTROL = bool(os.environ.get("CONTROL"))
MACHINE = {i: f"old{(i + 1) // 2}" if i <= 8 else f"new{i}" for i in range(1, 13)}


def start(c, i):
    peers = ",".join(f"{m}=127.0.0.1:{c.port + c.step + m}" for m in range(1, 9))
    cmd = [
        BIN,
        "node",
        "--id",
        i,
        "--machine",
        MACHINE[i],
        "--dir",
        c.dir(i),
        "--secrets",
        c.secrets,
        "--local-nodes",
        12,
        "--peers",
        peers,
        "--peer-addr",
        f"127.0.0.1:{c.port + c.step + i}",
        "--sql-addr",
        f"127.0.0.1:{c.port + i}",
        "--http-addr",
        f"127.0.0.1:{c.port + 2 * c.step + i}",
        *c.flags,
    ]
    with open(f"{c.root}/node-{i}.log", "ab") as log:
        c.procs[i] = subprocess.Popen(list(map(str, cmd)), stdout=log, stderr=log, stdin=subprocess.DEVNULL)


Cluster.start = start


def shards(c):
    """For each segment of the largest table, the machine of each shard."""
    files = [(i, f) for i in c.members for f in glob.glob(f"{c.dir(i)}/segments/*") if not f.endswith(".new")]
    files = [(i, *os.path.basename(f).split("-")[:2]) for i, f in files if os.path.getsize(f) > 50_000]
    found = collections.defaultdict(list)
    for i, _, segment in files:
        found[segment].append(MACHINE[i])
    return found


async def load(c):
    await ask(c, 1, "CREATE TABLE t (k int PRIMARY KEY, v text)")
    assert await ask(c, 1, "INSERT INTO t SELECT g, md5(g::text) FROM generate_series(1, 20000) g") == []
    while not any(len(machines) == 6 for machines in shards(c).values()):
        await asyncio.sleep(1)


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8") as c:
        if not CONTROL:
            await load(c)
        print("on 4 machines, status notes:", c.status(1)["notes"])
        for i in range(9, 13):
            c.members.append(i)
            c.start(i)
        await asyncio.sleep(8)
        if CONTROL:
            await load(c)
        await asyncio.sleep(int(os.environ.get("REST", 30)))
        assert not c.wait_healthy(30)
        status = c.status(1)
        print(f"on 8 machines, status is healthy: {status['healthy']}, with notes:", status["notes"])
        if status["notes"]:
            return verdict("a warning, or safe data", status["notes"], True)
        machines = next(iter(shards(c).values()))
        two = [machine for machine, _ in collections.Counter(machines).most_common(2)]
        print(f"a segment lies on {sorted(machines)}; {two} are lost")
        c.kill(*[i for i in c.members if MACHINE[i] in two])
        await asyncio.sleep(6)
        got = await ask(c, c.running()[0], "SELECT count(*), sum(length(v)) FROM t", 20)
        print("status:", c.status(c.running()[0])["problems"])
        return verdict([["20000", "640000"]], str(got)[:120], got == [["20000", "640000"]])


sys.exit(asyncio.run(main()))
