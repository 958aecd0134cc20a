"""`DEFAULT 'N'::bpchar`, as pg_dump writes a char column's default, means the same under both rules. So an upgrade must
leave its text alone. In the control it is written without the cast."""

import asyncio
import os
import sys

import cluster as harness
from lib import ask, cluster, verdict

OLD, NEW = os.environ["LEASEGRID_OLD"], harness.BIN
CAST = "" if os.environ.get("CONTROL") == "1" else "::bpchar"


async def main():
    harness.BIN = OLD
    with cluster("--row-cache-mib 16", 6) as c:
        assert await ask(c, 1, f"CREATE TABLE t (flag char(1) DEFAULT 'N'{CAST})") == []
        c.stop()
        harness.BIN = NEW
        for i in c.members:
            c.start(i)
        assert not (problems := c.wait_healthy(60)), problems
        got = await ask(c, 1, "SELECT column_default FROM information_schema.columns WHERE table_name = 't'")
        return verdict("'N'::bpchar", got, got == [["'N'::bpchar"]])


sys.exit(asyncio.run(main()))
