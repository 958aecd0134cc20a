"""A restore judges by today's dates how far the lost cluster's clock can have got. Here that clock has gone on for a
month after the backup, and the dates of the new cluster and of the command are a day before the backup's. `restore`
must refuse, and once it is given the highest token, pass that. In the control the dates are right and no month goes by."""

import asyncio
import os
import sys

from cluster import FAKETIME, cli
from lib import PORT, ask, cluster, verdict

CONTROL = os.environ.get("CONTROL") == "1"
MONTH = 0 if CONTROL else 30 * 86400 * 10**6 << 12
FLAGS = "--memory-mib 256 --row-cache-mib 16 --threads 1"


async def main():
    assert FAKETIME, "install libfaketime"
    with cluster(FLAGS, 6) as old:
        assert await ask(old, 1, "CREATE TABLE t (id int PRIMARY KEY)") == []
        assert (said := cli("backup", f"{old.root}/backup", "--url", old.url(1)))[0] == 0, said
        [[_]] = await ask(old, 1, f"SET leasegrid.restoring = on; SELECT leasegrid_clock(leasegrid_clock(0) + {MONTH})")
        [[before]] = await ask(old, 1, "SELECT lease_acquire('t', 1)")
        old.stop()
        if not CONTROL:
            os.environ.update(LD_PRELOAD=FAKETIME, FAKETIME="-1d", FAKETIME_DONT_FAKE_MONOTONIC="1")
        with cluster(FLAGS, 6, PORT + 10) as new:
            restore = ["restore", f"{old.root}/backup", "--url", new.url(1)]
            code, said = cli(*restore, "--trust-dates")
            if code and not CONTROL:
                assert "--highest-token" in said, said
                assert "42P01" in await ask(new, 1, "SELECT * FROM t")
                code, said = cli(*restore, "--highest-token", before)
            assert code == 0, said
            [[after]] = await ask(new, 1, "SELECT lease_acquire('t', 1)")
            return verdict(f"a token above {before}", after, int(after) > int(before))


sys.exit(asyncio.run(main()))
