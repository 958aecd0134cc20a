"""An idle REPEATABLE READ transaction needs segments on a node that is being removed. `remove` must move them and
finish, and the transaction must keep its rows. In the control it has ended before."""

import asyncio
import os
import sys

from cluster import cli
from lib import ask, cluster, connect, verdict

CONTROL = os.environ.get("CONTROL") == "1"
SUM = "SELECT sum(n) FROM t"


def stores(c):
    return [i for i in c.members if any(".par" in name for _, _, names in os.walk(c.dir(i)) for name in names)]


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1", 7) as c:
        assert await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY, n int, pad text)") == []
        # So many rows go straight to segments.
        loader = await connect(c, 1)
        await loader.q("COPY t (id, n) FROM STDIN", "".join(f"{i}\t1\n" for i in range(120000)).encode())
        leaver, *_, via = stores(c)
        reader = await connect(c, via)
        expected = await reader.q(f"BEGIN ISOLATION LEVEL REPEATABLE READ; {SUM}")
        # The snapshot is kept by then, and the flushes that follow give it segments of its own.
        await asyncio.sleep(5)
        for _ in range(40):
            assert await ask(c, via, "UPDATE t SET n = n + 1, pad = repeat('x', 1000000) WHERE id = 1") == []
        if CONTROL:
            await reader.q("COMMIT")
        code, said = cli("remove", leaver, "--dir", c.dir(via))
        if code:
            return verdict("it is removed", said, False)
        c.kill(leaver)
        got = expected if CONTROL else await reader.q(f"{SUM}; COMMIT")
        return verdict(expected, got, got == expected)


sys.exit(asyncio.run(main()))
