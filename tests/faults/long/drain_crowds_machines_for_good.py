"""On eight machines of two nodes each, three machines are drained for maintenance and then put back to work. The
drain has put two shards of a segment on one machine, and nothing spreads them again. `status` warned during the
drain, but is now healthy with no note, since it looks only at tablets' present groups. Losing two machines then
loses rows."""

import asyncio
import collections
import itertools
import os
import subprocess
import sys

from cluster import BIN, Cluster, cli
from lib import ask, cluster, verdict

CONTROL = os.environ.get("CONTROL")  # Drains nothing.


def MACHINE(i):
    return f"m{(i - 1) % 8}"


def start(self, i):
    if i not in self.procs:
        peers = ",".join(f"{m}=127.0.0.1:{self.port + self.step + m}" for m in range(1, 17))
        command = [
            BIN,
            "node",
            "--id",
            i,
            "--machine",
            MACHINE(i),
            "--dir",
            self.dir(i),
            "--secrets",
            self.secrets,
            "--local-nodes",
            12,
            "--peers",
            peers,
            "--peer-addr",
            f"127.0.0.1:{self.port + self.step + i}",
            "--sql-addr",
            f"127.0.0.1:{self.port + i}",
            "--http-addr",
            f"127.0.0.1:{self.port + 2 * self.step + i}",
            *self.flags,
        ]
        self.procs[i] = subprocess.Popen(list(map(str, command)), stderr=open(f"{self.root}/node-{i}.log", "ab"))


async def main():
    Cluster.start = start
    with cluster("--memory-mib 256 --row-cache-mib 16 --threads 1", 16) as c:
        assert (
            await ask(
                c,
                1,
                "CREATE TABLE shipments AS SELECT g AS id, repeat(md5(g::text), 4) AS pad FROM generate_series(1, 100000) g",
            )
            == []
        )
        out = [] if CONTROL else [6, 7, 8, 14, 15, 16]
        for i in out:
            assert cli("drain", i, "--dir", c.dir(1))[0] == 0
        print("drained", [n for n in c.status(1)["notes"] if "machine" in n])
        for i in out:
            cli("drain", "--cancel", i, "--dir", c.dir(1))
        await asyncio.sleep(25)
        assert not c.wait_healthy(60)
        s = c.status(1)
        print("afterwards: healthy", s["healthy"], s["notes"])
        if any("machine" in note for note in s["notes"]):
            return verdict("a warning, or data that survives", s["notes"], True)
        seg = collections.defaultdict(list)
        for i in c.members:
            for n in os.listdir(f"{c.dir(i)}/segments") if os.path.isdir(f"{c.dir(i)}/segments") else []:
                seg[n.split("-")[1]].append(MACHINE(i))
        pair = max(
            itertools.combinations({MACHINE(i) for i in c.members}, 2),
            key=lambda p: sum(sum(m in p for m in ms) > 2 for ms in seg.values()),
        )
        c.kill(*[i for i in c.members if MACHINE(i) in pair])
        await asyncio.sleep(5)
        print("machines lost:", pair)
        got = await ask(c, c.running()[0], "SELECT count(*), sum(length(pad)) FROM shipments")
        return verdict([["100000", "12800000"]], got, got == [["100000", "12800000"]])


sys.exit(asyncio.run(main()))
