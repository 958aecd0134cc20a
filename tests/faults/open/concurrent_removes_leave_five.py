"""With one of eight nodes down, two `remove` commands at the same moment are both accepted, though together they
leave five nodes up. Neither removal can finish, and no segment can be written meanwhile, although seven nodes run.
One after the other, the second is refused."""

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
        await run(c, "CREATE TABLE big AS SELECT g, md5(g::text) FROM generate_series(1, 100000) g")
        c.kill(8)
        await asyncio.sleep(2)

        def remove(i):
            return asyncio.to_thread(cli, "remove", i, "--no-wait", "--dir", c.dir(1))

        answers = [await remove(6), await remove(7)] if CONTROL else await asyncio.gather(remove(6), remove(7))
        print(*answers, sep="\n")
        await asyncio.sleep(10)
        print(c.status(1)["notes"])
        built = await ask(c, 1, "CREATE INDEX ON big (g)")
        codes = sorted(code for code, _ in answers)
        return verdict(
            "one refused, and an index is built", f"exit codes {codes}, {built}", codes != [0, 0] and built == []
        )


sys.exit(asyncio.run(main()))
