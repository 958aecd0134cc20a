"""A backup of either release holds only the names in an array of regtype or regrole. restore looks them up as
relations, and silently gives each the number 0, so they show as before but equal nothing. The control has regclass."""

import asyncio
import os
import sys

import cluster as harness
from lib import ask, cluster, verdict

CONTROL = os.environ.get("CONTROL") == "1"
OLD, NEW = os.environ["LEASEGRID_OLD"], harness.BIN
NAMES = ["'t'::regclass"] * 2 if CONTROL else ["'int4'::regtype", "'bob'::regrole"]
MADE = ["CREATE ROLE bob", "CREATE TABLE t ()", f"CREATE TABLE r AS SELECT ARRAY[{NAMES[0]}] a, ARRAY[{NAMES[1]}] b"]
ASKED = [f"SELECT a, b, a[1] = {NAMES[0]}, b[1] = {NAMES[1]} FROM r"]


async def main():
    harness.BIN = OLD
    with cluster("--row-cache-mib 16", 6) as c:
        for sql in MADE:
            assert (said := await ask(c, 1, sql)) == [], said
        before = [await ask(c, 1, sql) for sql in ASKED]
        assert not any(isinstance(said, str) for said in before), before
        assert harness.cli("backup", f"{c.root}/backup", "--url", c.url(1))[0] == 0
        c.stop()
        harness.BIN = NEW
        for i in c.members:
            c.start(i)
        assert not (problems := c.wait_healthy(60)), problems
        await ask(c, 1, "DROP TABLE t, r")
        assert (said := harness.cli("restore", "--trust-dates", f"{c.root}/backup", "--url", c.url(1)))[0] == 0, said
        after = [await ask(c, 1, sql) for sql in ASKED]
        return verdict(before, after, before == after)


sys.exit(asyncio.run(main()))
