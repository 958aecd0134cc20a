"""A default of 0.1.0 that is the bare literal `'1 day 1 day'` works after the upgrade. So does a view that computes such
a text, or a time whose zone comes first. The control has no repeated unit, and the zone comes last.
(Needs `LEASEGRID_OLD`, a build of 0.1.0.)"""

import asyncio
import os
import subprocess
import sys

import cluster as harness
from lib import ask, cluster, verdict

OLD, NEW = os.environ["LEASEGRID_OLD"], harness.BIN
CONTROL = os.environ.get("CONTROL") == "1"
SPAN, AT = ("2 days", "2027-01-01 12:00 CST") if CONTROL else ("1 day 1 day", "CST 2027-01-01 12:00")
MADE = f"""CREATE TABLE t (span text, at text); INSERT INTO t VALUES ('{SPAN}', '{AT}');
    CREATE VIEW spans AS SELECT span::interval FROM t; CREATE VIEW times AS SELECT at::timestamptz FROM t;
    CREATE TABLE d (span interval DEFAULT '{SPAN}');
    CREATE TABLE a (spans interval[] DEFAULT '{{{SPAN}}}')"""
ASKED = ["INSERT INTO d DEFAULT VALUES RETURNING span", "SELECT * FROM spans", "SELECT * FROM times"]
ASKED.append("INSERT INTO a DEFAULT VALUES RETURNING spans")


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
        before = [await ask(c, 1, sql) for sql in ASKED]
        c.stop()
        harness.BIN = NEW
        for i in c.members:
            c.start(i)
        assert not (problems := c.wait_healthy(60)), problems
        after = [await ask(c, 1, sql) for sql in ASKED]
        return verdict(before, after, before == after)


sys.exit(asyncio.run(main()))
