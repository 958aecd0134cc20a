"""Each node has a quota of half a core, as in a container, and a COPY. The kernel must seldom have to stop a node, since
a renewal can meet such a stop at its gateway, its owner and its stores.

The control copies nothing. (Needs root, for control groups.)"""

import asyncio
import os
import sys
from pathlib import Path

from cluster import Cluster
from lib import ask, cluster, connect, verdict
from renewals import CONTROL, judge

IS_V1 = Path("/sys/fs/cgroup/cpu").exists()
GROUPS = {node: Path("/sys/fs/cgroup", "cpu" * IS_V1, f"leasegrid-test-{os.getpid()}-{node}") for node in range(1, 9)}
ROWS = 500_000
plain_spawn = Cluster.spawn


def spawn_in_group(c, node, command):
    command[command.index("--local-nodes") + 1] = 1
    plain_spawn(c, node, ["sh", "-c", f'echo $$ >{GROUPS[node]}/cgroup.procs && exec "$@"', "sh", *command])


def count(name):
    stats = (dict(line.split() for line in (group / "cpu.stat").read_text().splitlines()) for group in GROUPS.values())
    return sum(int(stat[name]) for stat in stats)


async def copy(c, node):
    rows = f"""seq -f '%.0f,"[1,2,3,4,5,6]",2020-01-01 10:00' {ROWS}"""
    psql = await asyncio.create_subprocess_shell(f"{rows} | psql {c.url(node)} -qc 'COPY t{node} FROM STDIN CSV'")
    assert await psql.wait() == 0


async def main(c):
    for node in range(9):
        assert await ask(c, 1, f"CREATE TABLE t{node} (k int PRIMARY KEY, j jsonb, at timestamptz)") == []
    holders = [await connect(c, node) for node in GROUPS]
    periods, stopped = count("nr_periods"), count("nr_throttled")
    work = [asyncio.sleep(5)] if CONTROL else [copy(c, node) for node in GROUPS]
    are_late = await judge(holders, "t0", lambda: asyncio.gather(*work), 0.093)
    periods, stopped = count("nr_periods") - periods, count("nr_throttled") - stopped
    return (
        verdict("stopped in under 15% of periods", f"in {stopped} of {periods}", stopped < periods * 0.15) or are_late
    )


Cluster.spawn = spawn_in_group
try:
    for group in GROUPS.values():
        group.mkdir()
        (group / ("cpu.cfs_quota_us" if IS_V1 else "cpu.max")).write_text("50000")
    with cluster("--memory-mib 1024 --row-cache-mib 8") as c:
        sys.exit(asyncio.run(main(c)))
finally:
    for group in GROUPS.values():
        group.rmdir()
