"""A view of 0.1.0 or 0.2.0 that takes a zone's abbreviation from a column, a CASE or a text must answer alike after the
upgrade, in a session whose zone has another `CST`. The control's session is in UTC.
(Needs `LEASEGRID_OLD`, a build of 0.1.0 or 0.2.0.)"""

import asyncio
import os
import subprocess
import sys

import cluster as harness
from lib import ask, cluster, verdict

OLD, NEW = os.environ["LEASEGRID_OLD"], harness.BIN
ZONE = "UTC" if os.environ.get("CONTROL") == "1" else "Asia/Shanghai"
MADE = """CREATE TABLE t (at timestamptz, zone text); INSERT INTO t VALUES ('2027-01-01 12:00Z', 'CST');
    CREATE VIEW v AS SELECT at AT TIME ZONE 'CST' a, at AT TIME ZONE zone b,
        at AT TIME ZONE coalesce(zone, 'CST') c, ('2027-01-01 12:00 ' || zone)::timestamptz d FROM t"""
ASKED = f"SET TIME ZONE '{ZONE}'; SELECT * FROM v"


def start(self, i):
    """With only the flags that 0.1.0 has."""
    peers = ",".join(f"{m}=127.0.0.1:{self.port + self.step + m}" for m in self.members)
    flags = f"--id {i} --machine m{i} --dir {self.dir(i)} --secrets {self.secrets} --peers {peers} --threads 1"
    addresses = f"--sql-addr 127.0.0.1:{self.port + i} --http-addr 127.0.0.1:{self.port + 2 * self.step + i}"
    log = open(f"{self.root}/node-{i}.log", "ab")
    self.procs[i] = subprocess.Popen([harness.BIN, "node", *flags.split(), *addresses.split()], stderr=log)


async def main():
    harness.Cluster.start, harness.BIN = start, OLD
    with cluster(nodes=6) as c:
        assert await ask(c, 1, MADE) == []
        before = await ask(c, 1, ASKED)
        c.stop()
        harness.BIN = NEW
        for i in c.members:
            c.start(i)
        assert not (problems := c.wait_healthy(60)), problems
        after = await ask(c, 1, ASKED)
        return verdict(before, after, before == after)


sys.exit(asyncio.run(main()))
