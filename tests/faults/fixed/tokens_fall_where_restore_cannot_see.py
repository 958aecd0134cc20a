"""In these cases neither a backup nor the dates show how far tokens have got. A restore into a new cluster must refuse,
and pass the highest token once it is given that."""

import asyncio
import os
import sys
import tarfile
import tempfile
from pathlib import Path
from unittest.mock import patch

from cluster import FAKETIME, cli
from lib import ask, cluster, verdict

FLAGS = "--row-cache-mib 16 --threads 1"
MONTH = 30 * 86400


async def run(c, sql):
    assert not isinstance(got := await ask(c, 1, sql), str), (sql, got)
    return got


async def token(c):
    return int((await run(c, "SELECT lease_acquire('things', 1)"))[0][0])


def command(c, *args):
    assert (said := cli(*args, "--url", c.url(1)))[0] == 0, said


async def first_backup(c, path):
    await run(c, "CREATE TABLE things (id int PRIMARY KEY)")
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


async def backup_of_an_early_release(path):
    """The token stands for those of a cluster that an older backup was restored into, whose age gave it the larger margin."""
    with tarfile.open(Path(__file__).parents[3] / "crates/leasegrid/tests/formats/version-1.tar.gz") as packed:
        packed.extractall(Path(path).parent, filter="data")
    return await clock_leapt(f"{path}-older")


async def tokens_fall(case):
    with tempfile.TemporaryDirectory() as root, patch.dict(os.environ):
        highest = await case(f"{root}/backup")
        with cluster(FLAGS, 6) as new:
            code, said = cli("restore", f"{root}/backup", "--url", new.url(1))
            if code:
                assert "--highest-token" in said and await run(new, "SELECT 1 FROM information_schema.tables") == [], (
                    said
                )
                command(new, "restore", f"{root}/backup", "--highest-token", highest)
            return await token(new) <= highest


async def main():
    assert FAKETIME, "install libfaketime"
    cases = [dates_are_behind, clock_leapt, backup_of_an_early_release]
    fallen = [case.__name__ for case in cases if await tokens_fall(case)]
    return verdict("tokens fall in no case", fallen, not fallen)


sys.exit(asyncio.run(main()))
