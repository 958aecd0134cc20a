"""A SELECT with 100,000 names in its WINDOW clause is answered, or ends at its statement_timeout. The control has 1,000."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    with shared_cluster("--memory-mib 512 --row-cache-mib 16 --threads 1", 6) as c:
        windows = ", ".join(f"w{i} AS (ORDER BY id + {i})" for i in range(1000 if CONTROL else 100_000))
        conn = await connect(c, 1)
        await conn.q("SET statement_timeout = '1s'")
        try:
            got = await asyncio.wait_for(conn.q(f"SELECT 1 FROM (VALUES (1)) v (id) WINDOW {windows}"), 10)
        except PgError as e:
            got = e.code
        except TimeoutError:
            got = None
        return verdict("an answer or an error in about 1 s", got or "neither in 10 s", got)


sys.exit(asyncio.run(main()))
