"""In a view of 0.1.0, a query under WITH RECURSIVE reads a table whose name a later query has too. The view fails after
the upgrade. The control has only a plain view. (Needs `LEASEGRID_OLD`, a build of 0.1.0.)"""

import asyncio
import os
import subprocess
import sys

import cluster as harness
from lib import ask, cluster, verdict

OLD, NEW = os.environ["LEASEGRID_OLD"], harness.BIN
VALUES = ["a + 1", "(WITH RECURSIVE x AS (SELECT a FROM t), t AS (SELECT a + 1 AS a FROM x) SELECT a FROM t)"]
VALUES = VALUES[: 1 if os.environ.get("CONTROL") == "1" else None]


def start(self, i):
    """With only the flags that 0.1.0 has."""
    peers = ",".join(f"{m}=127.0.0.1:{self.port + self.step + m}" for m in self.members)
    flags = f"--id {i} --machine m{i} --dir {self.dir(i)} --secrets {self.secrets} --peers {peers} --threads 1"
    addresses = f"--sql-addr 127.0.0.1:{self.port + i} --http-addr 127.0.0.1:{self.port + 2 * self.step + i}"
    log = open(f"{self.root}/node-{i}.log", "ab")
    self.procs[i] = subprocess.Popen([harness.BIN, "node", *flags.split(), *addresses.split()], stderr=log)


async def answers(c):
    return [await ask(c, 1, f"SELECT * FROM v{n}") for n in range(len(VALUES))]


async def main():
    harness.Cluster.start, harness.BIN = start, OLD
    with cluster(nodes=6) as c:
        made = ["CREATE TABLE t (a int)", "INSERT INTO t VALUES (3)"]
        made += [f"CREATE VIEW v{n} AS SELECT {value} AS v FROM t" for n, value in enumerate(VALUES)]
        assert (said := await ask(c, 1, "; ".join(made))) == [], said
        before = await answers(c)
        c.stop()
        harness.BIN = NEW
        for i in c.members:
            c.start(i)
        assert not (problems := c.wait_healthy(60)), problems
        after = await answers(c)
        return verdict(before, after, before == after)


sys.exit(asyncio.run(main()))
