"""An idle REPEATABLE READ transaction needs segments on a node that is being removed. `remove` must say that it waits for
it, the transaction must keep its rows, and the removal must finish once it ends. In the control it has ended before."""

import asyncio
import contextlib
import os
import sys

from cluster import BIN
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
        command = [BIN, "remove", str(leaver), "--dir", c.dir(via)]
        remove, said = await asyncio.create_subprocess_exec(*command, stdout=asyncio.subprocess.PIPE), ""
        try:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(60):
                    while "old snapshots" not in said and (line := await remove.stdout.readline()):
                        said += line.decode()
            if not CONTROL:
                if "old snapshots" not in said:
                    return verdict("a word on what it waits for", said, False)
                assert await reader.q(f"{SUM}; COMMIT") == expected
            said += (await asyncio.wait_for(remove.communicate(), 120))[0].decode()
        finally:
            if remove.returncode is None:
                remove.kill()
        return verdict("it is removed", said, remove.returncode == 0 and ("old snapshots" in said) != CONTROL)


sys.exit(asyncio.run(main()))
