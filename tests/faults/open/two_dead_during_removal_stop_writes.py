"""While one of eight nodes is being removed, two others die. Six are up, which the manual says is enough to write
everything. But a leaving node is given no shard even as a last resort, so no tablet can flush: after about 16 MiB a
tablet, its writes fail or wait for good, and CREATE INDEX fails at once. The removal can never finish, and `status`
names only missing redundancy, not the stop nor its cure (`drain --cancel`). With `drain` in place of `remove`,
writes go on."""

import asyncio
import os
import sys

from cluster import cli
from lib import ask, cluster, verdict

CONTROL = os.environ.get("CONTROL")
FLAGS = "--memory-mib 512 --row-cache-mib 16 --threads 1"


async def run(c, *statements):
    for sql in statements:
        assert not isinstance(got := await ask(c, 1, sql), str), (sql[:80], got)
    return got


async def main():
    with cluster(FLAGS) as c:
        await run(
            c,
            "CREATE TABLE t (id int PRIMARY KEY, pad text)",
            "CREATE TABLE big AS SELECT g, md5(g::text) FROM generate_series(1, 300000) g",
        )
        assert not (problems := c.wait_healthy(60)), problems
        print(cli("drain" if CONTROL else "remove", 8, "--no-wait", "--dir", c.dir(1)))
        c.kill(6, 7)
        await asyncio.sleep(3)
        saved, failures = 0, []
        while saved < 400 and len(failures) < 3:
            got = await ask(
                c, 1, f"INSERT INTO t VALUES ({saved}, '{os.urandom(100000).hex()}') ON CONFLICT DO NOTHING", 15
            )
            if got == []:
                saved, failures = saved + 1, []
            else:
                failures.append(got)
        status = c.status(1)
        print(
            "nodes:",
            [(n["id"], n["state"]) for n in status["nodes"]],
            "\nproblems:",
            status["problems"],
            "\nnotes:",
            status["notes"],
        )
        if failures:
            print(
                cli("drain", "--cancel", 8, "--dir", c.dir(1)),
                "and then an insert gives",
                await ask(c, 1, "INSERT INTO t VALUES (-1, '')"),
            )
        return verdict("400 rows of 200 kB saved", f"{saved} saved, then {failures}", saved == 400)


sys.exit(asyncio.run(main()))
