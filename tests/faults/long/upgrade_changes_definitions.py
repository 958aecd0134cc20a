"""Views and checks that 0.1.0 stored meant something else after an upgrade, or after a restore of its backup, and some
no longer bound. The control has only a plain one."""

import asyncio
import os
import subprocess
import sys

import cluster as harness
from lib import PORT, ask, cluster, verdict

OLD, NEW = os.environ["LEASEGRID_OLD"], harness.BIN
VALUES = [
    "a + 1",
    "~a - 1",
    "@ a - 5",
    "@ ~a",
    "s ~ '^' || 'a'",
    "a OPERATOR(pg_catalog.+) 1 | 8",
    "at > '2027-01-01 10:00'",
    "timestamptz '01/02/2027'",
    "interval '2' decade",
    "interval '3' milliseconds",
    "interval '1:2' minute to second",
    "interval (a || ' days')",
    "char 'abc' || N'a ' || '.'",
    "string_to_array(s, 'b')[1]",
    's || a COLLATE "C"',
][: 1 if os.environ.get("CONTROL") == "1" else None]


def start(self, i):
    """With only the flags that 0.1.0 has."""
    peers = ",".join(f"{m}=127.0.0.1:{self.port + self.step + m}" for m in self.members)
    flags = f"--id {i} --machine m{i} --dir {self.dir(i)} --secrets {self.secrets} --peers {peers} --threads 1"
    addresses = f"--sql-addr 127.0.0.1:{self.port + i} --http-addr 127.0.0.1:{self.port + 2 * self.step + i}"
    log = open(f"{self.root}/node-{i}.log", "ab")
    self.procs[i] = subprocess.Popen([harness.BIN, "node", *flags.split(), *addresses.split()], stderr=log)


async def answers(c):
    reads = [f"SET TimeZone = 'Asia/Tokyo'; SELECT * FROM v{n}" for n in range(len(VALUES))]
    return [await ask(c, 1, sql) for sql in [*reads, "BEGIN; INSERT INTO t VALUES (3); ROLLBACK"]]


async def main():
    harness.Cluster.start, harness.BIN = start, OLD
    with cluster(nodes=6) as c:
        check = "~a - 1 = -5" if len(VALUES) > 1 else "a = 3"
        made = [f"CREATE TABLE t (a int CHECK ({check}), s text, at timestamptz)"]
        made += ["INSERT INTO t VALUES (3, 'abc', '2027-01-01 03:00Z')"]
        made += [f"CREATE VIEW v{n} AS SELECT {value} AS v FROM t" for n, value in enumerate(VALUES)]
        assert (said := await ask(c, 1, "; ".join(made))) == [], said
        before = await answers(c)
        assert harness.cli("backup", f"{c.root}/backup", "--url", c.url(1))[0] == 0
        c.stop()
        harness.BIN = NEW
        for i in c.members:
            c.start(i)
        assert not (problems := c.wait_healthy(60)), problems
        with cluster(nodes=6, port=PORT + 10) as fresh:
            assert (said := harness.cli("restore", "--trust-dates", f"{c.root}/backup", "--url", fresh.url(1)))[
                0
            ] == 0, said
            after = await answers(c) + await answers(fresh)
        changed = [(old, new) for old, new in zip(2 * before, after, strict=True) if old != new]
        return verdict("the answers of 0.1.0", changed or "those", not changed)


sys.exit(asyncio.run(main()))
