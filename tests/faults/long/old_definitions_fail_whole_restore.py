"""Things that 0.1.0 allowed make a whole `restore` fail, where the manual promises that its backups open and that a
definition which cannot be read is only printed. A role named `none` cannot even be dropped after the upgrade, so no
later backup restores either. An identity column that was narrowed from bigint to integer spoils 0.1.0's own backup."""

import asyncio
import os
import subprocess
import sys

import cluster as harness
from cluster import cli
from lib import PORT, ask, cluster, verdict

CONTROL, OLD = os.environ.get("CONTROL"), os.environ["LEASEGRID_OLD"]
NEW = harness.BIN


async def main():
    harness.BIN = OLD
    with cluster("--row-cache-mib 16 --threads 1", 6) as c:
        narrow = "" if CONTROL else "; ALTER TABLE t ALTER id TYPE int"
        assert await ask(c, 1, f"CREATE TABLE t (id bigint GENERATED ALWAYS AS IDENTITY){narrow}") == []
        subprocess.run([OLD, "backup", f"{c.root}/old", "--url", c.url(1)], check=True)
        assert await ask(c, 1, "CREATE ROLE " + ("nobody" if CONTROL else "none")) == []
        c.stop()
        harness.BIN = NEW
        for i in c.members:
            c.start(i)
        assert not (problems := c.wait_healthy(60)), problems
        assert cli("backup", f"{c.root}/new", "--url", c.url(1))[0] == 0
        with cluster("--row-cache-mib 16 --threads 1", 6, PORT + 10) as fresh:
            bad = 0
            for name in ("old", "new"):
                got = cli("restore", "--trust-dates", f"{c.root}/{name}", "--url", fresh.url(1))
                bad |= verdict(f"the backup by the {name} build restores", got, got[0] == 0)
                await ask(fresh, 1, "DROP TABLE IF EXISTS t")
            return bad


sys.exit(asyncio.run(main()))
