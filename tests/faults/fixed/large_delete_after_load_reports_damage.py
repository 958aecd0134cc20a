"""A transaction loads rows. Another client inserts a row with one of their unique values. The first then deletes all
rows. That may succeed, or fail for the duplicate, but must not report damaged data. In the control the value is new."""

import asyncio
import os
import sys

from lib import ask, cluster, connect, verdict
from pg import PgError

CODE = -1 if os.environ.get("CONTROL") else 30


async def main():
    with cluster("--memory-mib 1024 --row-cache-mib 16", 6) as c:
        loader, got = await connect(c, 1), "committed"
        await loader.q("CREATE TABLE parcels (id int PRIMARY KEY, code int UNIQUE)")
        await loader.q("BEGIN; INSERT INTO parcels SELECT g, g FROM generate_series(1, 160000) AS g")
        assert await ask(c, 2, f"INSERT INTO parcels VALUES (0, {CODE})") == []
        try:
            await loader.q("DELETE FROM parcels; COMMIT")
        except PgError as error:
            got = str(error)
        return verdict("committed, 23505 or 40001", got, got.startswith(("committed", "23505", "40001")))


sys.exit(asyncio.run(main()))
