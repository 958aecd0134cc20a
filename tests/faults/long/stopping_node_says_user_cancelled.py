"""A node gets SIGTERM under load. Its clients must get 57P01, but about one in 200 gets 57014, as if it had cancelled
its own statement. With CONTROL=1 the clients are idle when the node stops."""

import asyncio
import collections
import os
import random
import signal
import sys

from lib import ask, cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL") == "1"


async def client(conn, key):
    """Its first error."""
    try:
        for _ in range(5000):
            await conn.q(f"SELECT id FROM t WHERE code = {key + random.randrange(10**6)}")
            await asyncio.sleep(2 if CONTROL else random.random() / 100)
    except PgError as error:
        return error.code
    return "none"


async def main(c):
    assert await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY, code int UNIQUE)") == []
    assert await ask(c, 1, "INSERT INTO t SELECT g, g FROM generate_series(0, 99) g") == []
    codes = collections.Counter()
    for _ in range(8 if CONTROL else 60):
        conns = await asyncio.gather(*(connect(c, 5) for _ in range(20)))
        clients = asyncio.gather(*(client(conn, key) for key, conn in enumerate(conns)))
        await asyncio.sleep(0.6)
        c.signal(5, signal.SIGTERM)
        codes.update(await clients)
        if "57014" in codes:
            break
        c.procs[5].wait(45)
        c.reap()
        c.start(5)
        assert not (problems := c.wait_healthy(60)), problems
    return verdict("only 57P01", dict(codes), "57014" not in codes)


with cluster("--memory-mib 256 --row-cache-mib 16 --threads 3", 7) as c:
    sys.exit(asyncio.run(main(c)))
