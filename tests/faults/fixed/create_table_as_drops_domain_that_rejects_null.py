"""CREATE TABLE AS loses a domain that rejects NULL if its query has an outer join, where PostgreSQL keeps it. The
control has an inner join."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

JOIN = "JOIN" if os.environ.get("CONTROL") == "1" else "LEFT JOIN"
TYPE = "SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'copied'::regclass AND attnum = 1"


async def main(c):
    assert await ask(c, 1, "CREATE DOMAIN given AS int NOT NULL; CREATE TABLE t (n given)") == []
    assert await ask(c, 1, f"CREATE TABLE copied AS SELECT b.n FROM t a {JOIN} t b ON true") == []
    got = await ask(c, 1, TYPE)
    return verdict("given", got, got == [["given"]])


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
