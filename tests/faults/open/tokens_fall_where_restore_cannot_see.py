"""The cases of docs/backup.md#tokens, in which neither a backup nor the dates show how far tokens have got. A restore
into a new cluster then issues lower ones without a word. The control gives `--highest-token`. Needs LEASEGRID_OLD."""

import asyncio
import os
import sys
import tempfile
from unittest.mock import patch

from cluster import FAKETIME, cli
from lib import ask, cluster, verdict

CONTROL = os.environ.get("CONTROL") == "1"
FLAGS = "--row-cache-mib 16 --threads 1"
MONTH = 30 * 86400


async def run(c, sql):
    assert not isinstance(got := await ask(c, 1, sql), str), (sql, got)
    return got


async def token(c):
    return int((await run(c, "SELECT lease_acquire('t', 1)"))[0][0])


def command(c, *args):
    assert (said := cli(*args, "--url", c.url(1)))[0] == 0, said


async def first_backup(c, path):
    await run(c, "CREATE TABLE t (id int PRIMARY KEY)")
    command(c, "backup", path)


async def clock_leapt(path):
    """As it does when another cluster's backup is restored into it."""
    with cluster(FLAGS, 6) as old:
        await first_backup(old, path)
        leap = f"SELECT leasegrid_clock(leasegrid_clock(0) + {MONTH * 10**6 << 12})"
        await run(old, f"SET leasegrid.restoring = on; {leap}")
        return await token(old)


async def dates_are_behind(path):
    """The leap stands for a month gone by, of which the dates at the restore show only a day."""
    highest = await clock_leapt(path)
    os.environ.update(LD_PRELOAD=FAKETIME, FAKETIME="+1d", FAKETIME_DONT_FAKE_MONOTONIC="1")
    return highest


async def backups_of_an_early_release(path):
    """The older of two is restored first, and its age gives it the larger margin."""
    with patch("cluster.BIN", os.environ["LEASEGRID_OLD"]), cluster(FLAGS, 6) as old:
        await first_backup(old, f"{path}-older")
        await asyncio.sleep(40)
        command(old, "backup", path)
    with cluster(FLAGS, 6) as between:
        command(between, "restore", f"{path}-older")
        return await token(between)


async def tokens_fall(case):
    with tempfile.TemporaryDirectory() as root, patch.dict(os.environ):
        highest = await case(f"{root}/backup")
        with cluster(FLAGS, 6) as new:
            command(new, "restore", f"{root}/backup", *(["--highest-token", highest] if CONTROL else []))
            return await token(new) <= highest


async def main():
    assert FAKETIME, "install libfaketime"
    cases = [dates_are_behind, clock_leapt, backups_of_an_early_release]
    fallen = [case.__name__ for case in cases if await tokens_fall(case)]
    return verdict("tokens fall in no case", fallen, not fallen)


sys.exit(asyncio.run(main()))
