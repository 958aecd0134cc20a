"""CREATE TABLE AS refuses a source whose column has a temporary domain, which PostgreSQL takes. The control casts it to
its base type."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def main(c):
    source = "CREATE DOMAIN pg_temp.positive AS int CHECK (VALUE > 0); CREATE TEMP TABLE t (n pg_temp.positive)"
    got = await ask(c, 1, f"{source}; CREATE TABLE copied AS SELECT {'n::int' if CONTROL else 'n'} FROM t")
    return verdict([], got, got == [])


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
