"""A large DELETE in an open transaction holds up an insert that shares no key and no unique value with its rows. The
control deletes few rows."""

import asyncio
import os
import sys

from lib import ask, cluster, connect, verdict

CONTROL = os.environ.get("CONTROL") == "1"


async def main(c):
    purge = await connect(c, 1)
    await purge.q("CREATE TABLE events (id int PRIMARY KEY, ref int UNIQUE)")
    await purge.q("INSERT INTO events SELECT g, 2 * g FROM generate_series(1, 300000) g")
    await purge.q(f"BEGIN; DELETE FROM events WHERE id BETWEEN 1 AND {100 if CONTROL else 300000}")
    got = await ask(c, 2, "SET lock_timeout = '2 s'; INSERT INTO events VALUES (900000, 101), (900001, 300001)")
    return verdict([], got, got == [])


with cluster("--memory-mib 256 --row-cache-mib 16 --segment-kib 256", 6) as c:
    sys.exit(asyncio.run(main(c)))
