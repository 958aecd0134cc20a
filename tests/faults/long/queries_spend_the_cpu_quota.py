"""A node has a quota of CORES, as in a container, and endless queries. The kernel must seldom have to stop it, since
that stops renewals too. The queries must still get most of the quota.

The control runs no query. (Needs root, for a control group, and idle cores.)"""

import asyncio
import os
import sys
import time
from pathlib import Path

from lib import ask, cluster, connect, verdict

CORES, CONTROL = float(os.environ.get("CORES", 0.5)), os.environ.get("CONTROL")
IS_V1 = Path("/sys/fs/cgroup/cpu").exists()
GROUP = Path("/sys/fs/cgroup", "cpu" * IS_V1, f"leasegrid-test-{os.getpid()}")
ENDLESS = "SELECT count(*) FROM generate_series(1, 1000000000000) AS i WHERE i % 7 = 0"


def counts(pid):
    """Periods, those in which the group was stopped, and the process's ticks of 10 ms."""
    stat = dict(line.split() for line in (GROUP / "cpu.stat").read_text().splitlines())
    ticks = sum(map(int, Path(f"/proc/{pid}/stat").read_text().split()[13:15]))
    return int(stat["nr_periods"]), int(stat["nr_throttled"]), ticks


def restart_in_group(c):
    command = [*c.procs[8].args]
    command[command.index("--local-nodes") + 1] = "1"
    c.kill(8)
    c.spawn(8, ["sh", "-c", f'echo $$ >{GROUP}/cgroup.procs && exec "$@"', "sh", *command])


async def test(c):
    holder = await connect(c, 8)
    assert not (problems := c.wait_healthy(60)), problems
    await holder.q("CREATE TABLE t (k int PRIMARY KEY)")
    await holder.q("SELECT lease_acquire('t', 1)")
    queries = [asyncio.create_task(ask(c, 8, ENDLESS)) for _ in range(0 if CONTROL else 4)]
    await asyncio.sleep(1)
    before, start, times = counts(c.procs[8].pid), time.monotonic(), []
    for due in (start + 0.013 * n for n in range(800)):
        await asyncio.sleep(due - time.monotonic())
        await holder.q("SELECT lease_renew()")
        times.append(time.monotonic() - due)
    periods, stopped, ticks = (now - then for now, then in zip(counts(c.procs[8].pid), before, strict=True))
    assert not any(query.done() for query in queries), queries
    used = ticks / 100 / (time.monotonic() - start) / CORES
    print(
        "renewals: p50 {:.1f} ms, p90 {:.1f} ms, p99 {:.1f} ms".format(
            *(1000 * sorted(times)[i] for i in (400, 720, 792))
        )
    )
    got = f"stopped in {stopped} of {periods} periods, using {used:.0%}"
    return verdict("stopped in under 5%, using over 60%", got, stopped < periods / 20 and (CONTROL or used > 0.6))


GROUP.mkdir()
try:
    (GROUP / ("cpu.cfs_quota_us" if IS_V1 else "cpu.max")).write_text(str(int(CORES * 100_000)))
    with cluster("--memory-mib 1024 --row-cache-mib 8") as c:
        restart_in_group(c)
        sys.exit(asyncio.run(test(c)))
finally:
    GROUP.rmdir()
