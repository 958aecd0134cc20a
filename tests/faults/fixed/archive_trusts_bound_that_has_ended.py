"""A cluster's tokens get over 30 days ahead of its archive, which is not told. A restore of it must still pass them.

First, `stop --archive-is-gone` is followed by 60 days, for which a leap and later dates stand. Second, a standby is
restored from a portable backup of a cluster whose first one is a year old. That restore must ask first, as must one
of an archive that was not gone after all.
"""

import asyncio
import json
import os
import subprocess
import sys
import tempfile
import time
from unittest.mock import patch

from cluster import BIN, FAKETIME, cli
from lib import ask, cluster, verdict

FLAGS = "--memory-mib 256 --row-cache-mib 16 --threads 1"
DAY, SECOND = 86400, 10**6 << 12


async def number(c, sql):
    return int((await ask(c, 1, sql))[0][0])


def command(c, *args):
    assert (said := cli(*args, "--url", c.url(1)))[0] == 0, said


async def follow_for_two_rounds(c, root):
    with subprocess.Popen([BIN, "archive", "follow", f"{root}/archive", "--url", c.url(1)]) as follow:
        seen = set()
        while len(seen) < 2:
            assert follow.poll() is None
            seen |= {line for line in cli("archive", "list", f"{root}/archive")[1].splitlines() if "any moment" in line}
            await asyncio.sleep(0.2)
        follow.kill()


async def stopped_unseen(c, root):
    # As after an earlier restore. Otherwise a new cluster's time, which begins at its date, would pass the tokens.
    await number(c, f"SELECT leasegrid_clock(leasegrid_clock(0) + {30 * DAY * SECOND})")
    await follow_for_two_rounds(c, root)
    os.rename(f"{root}/archive", f"{root}/away")
    command(c, "archive", "stop", "--archive-is-gone")
    await number(c, f"SELECT leasegrid_clock(leasegrid_clock(0) + {60 * DAY * SECOND})")
    os.environ.update(LD_PRELOAD=FAKETIME, FAKETIME="+60d", FAKETIME_DONT_FAKE_MONOTONIC="1")
    return await number(c, "SELECT lease_acquire('t', 1)")


async def stopped_within_reach(c, root):
    await follow_for_two_rounds(c, root)
    command(c, "archive", "stop", "--archive-is-gone")
    await number(c, f"SELECT leasegrid_clock(leasegrid_clock(0) + {60 * DAY * SECOND})")
    return await number(c, "SELECT lease_acquire('t', 1)")


async def stood_in_for(c, root):
    then, clock = int(time.time()) - 365 * DAY, await number(c, "SELECT leasegrid_clock(0)")
    first = json.dumps({"clock": clock - 365 * DAY * SECOND, "taken": then, "taken_on_node": then})
    assert await ask(c, 1, f"SELECT leasegrid_first_backup('{first}')") == [[first]]
    command(c, "backup", f"{root}/backup")
    await follow_for_two_rounds(c, root)
    c.stop()
    with cluster(FLAGS, 6) as standby:
        command(standby, "restore", f"{root}/backup", "--highest-token", clock)
        return await number(standby, "SELECT lease_acquire('t', 1)")


async def tokens_fall(case):
    with tempfile.TemporaryDirectory() as root, patch.dict(os.environ):
        with cluster(FLAGS, 6) as old:
            assert await ask(old, 1, "CREATE TABLE t (id int PRIMARY KEY)") == []
            highest = await case(old, root)
        if case is stopped_unseen:
            # Only now, since its cluster would have marked it.
            os.rename(f"{root}/away", f"{root}/archive")
        with cluster(FLAGS, 6) as new:
            restore = "archive", "restore", f"{root}/archive"
            needed = {stood_in_for: ["--trust-dates"], stopped_within_reach: ["--highest-token", highest]}.get(case, [])
            if needed:
                code, said = cli(*restore, "--url", new.url(1))
                assert code and needed[0] in said, said
            command(new, *restore, *needed)
            return await number(new, "SELECT lease_acquire('t', 1)") <= highest


async def main():
    assert FAKETIME, "install libfaketime"
    fallen = [case.__name__ for case in (stopped_unseen, stopped_within_reach, stood_in_for) if await tokens_fall(case)]
    return verdict("tokens fall in no case", fallen, not fallen)


sys.exit(asyncio.run(main()))
