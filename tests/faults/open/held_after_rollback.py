"""After ROLLBACK has returned, another client's NOWAIT can still find the row held."""

import asyncio
import os
import sys

from lib import ask, cluster, connect, verdict
from pg import PgError


async def main():
    with cluster() as c:
        await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 16)")
        end = "COMMIT" if os.environ.get("CONTROL") else "ROLLBACK"

        async def pair(key):
            one, two, held = await connect(c, key % 8 + 1), await connect(c, (key + 3) % 8 + 1), 0
            for _ in range(1000):
                await one.q(f"BEGIN; UPDATE t SET id = id WHERE id = {key}")
                await one.q(end)
                try:
                    await two.q(f"SELECT id FROM t WHERE id = {key} FOR UPDATE NOWAIT")
                except PgError as e:
                    held += e.code == "55P03"
            return held

        held = sum(await asyncio.gather(*map(pair, range(1, 17))))
        return verdict("never held", f"held in {held} of 16000", not held)


sys.exit(asyncio.run(main()))
