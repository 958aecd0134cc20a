"""An outer join has left a NULL in a column whose domain rejects NULL. Setting that to NULL must fail with 23502, as in
PostgreSQL. In the control the row has a value."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

SETUP = """CREATE DOMAIN given AS int NOT NULL; CREATE TABLE t (id int, n given); INSERT INTO t VALUES (1, 1);
    CREATE TABLE padded AS SELECT g, n FROM generate_series(1, 2) g LEFT JOIN t ON id = g"""


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        assert await ask(c, 1, SETUP) == []
        got = await ask(c, 1, f"UPDATE padded SET n = NULL WHERE g = {1 if os.environ.get('CONTROL') else 2}")
        return verdict("23502", got, "23502" in got)


sys.exit(asyncio.run(main()))
