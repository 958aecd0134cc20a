"""With a period of 20 s: a store that cannot finish a pass makes `status` unhealthy by then, and
names its file. Once it can, all is well again. Rot that nothing reads is then reported within the period."""

import asyncio
import glob
import os
import re
import sys
import time
import urllib.request

from lib import ask, cluster, verdict
from rot import fill, rot_three_shards

PERIOD = 20


def gauge(c, node, name):
    metrics = urllib.request.urlopen(f"http://127.0.0.1:{c.port + 2 * c.step + node}/metrics").read().decode()
    return int(re.search(rf"^leasegrid_{name}(?:{{}})? (\d+)$", metrics, re.M)[1])


def overdue(c):
    return [problem for problem in c.status(1)["problems"] if "scrub is overdue" in problem]


async def main():
    with cluster(f"--memory-mib 256 --row-cache-mib 16 --scrub-period-secs {PERIOD}", 6) as c:
        await fill(c, 20000)
        assert c.status(1)["healthy"] and gauge(c, 6, "scrub_overdue") == 0
        assert gauge(c, 6, "oldest_unchecked_seconds") < PERIOD

        # Opening a pipe that nobody writes to hangs, as a read of a stuck disk does.
        stuck = max(glob.glob(f"{c.dir(6)}/segments/*"), key=os.path.getsize)
        os.link(stuck, f"{c.root}/aside")
        os.mkfifo(f"{c.root}/pipe")
        # In one step, or a pass might find the file missing.
        os.replace(f"{c.root}/pipe", stuck)
        await asyncio.sleep(PERIOD)
        [problem] = overdue(c)
        assert "node 6" in problem and os.path.basename(stuck) in problem, problem
        oldest = c.status(1)["oldest_unchecked"]
        assert oldest["node"] == 6 and stuck.endswith(oldest["file"]) and oldest["seconds"] >= PERIOD, oldest
        assert gauge(c, 6, "scrub_overdue") == 1 and gauge(c, 6, "oldest_unchecked_seconds") >= PERIOD
        c.kill(6)
        os.replace(f"{c.root}/aside", stuck)
        c.start(6)
        assert not (problems := c.wait_healthy(60)), problems

        rot_three_shards(c)
        deadline = time.monotonic() + PERIOD
        while "cannot be read" not in str(problems := c.status(1)["problems"]) and time.monotonic() < deadline:
            await asyncio.sleep(0.5)
        assert isinstance(read := await ask(c, 1, "SELECT sum(length(v)) FROM t"), str), read
        return verdict(f"the damage is reported within {PERIOD} s", problems, "cannot be read" in str(problems))


sys.exit(asyncio.run(main()))
