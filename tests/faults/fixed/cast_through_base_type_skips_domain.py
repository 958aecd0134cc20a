"""A column of a NOT NULL domain is padded by an outer join, cast to its base type, and cast to the domain again.
That must fail with 23502, as in PostgreSQL. In the control the column is a plain integer."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def main(c):
    assert await ask(c, 1, "CREATE DOMAIN required AS int NOT NULL") == []
    assert await ask(c, 1, f"CREATE TABLE t (n {'int' if CONTROL else 'required'}); INSERT INTO t VALUES (1)") == []
    got = await ask(c, 1, "SELECT b.n::int::required FROM t a LEFT JOIN t b ON b.n > a.n")
    return verdict("23502", got, "23502" in got)


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
