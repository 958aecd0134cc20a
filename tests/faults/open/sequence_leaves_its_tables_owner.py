"""A table's sequence is given to another role. PostgreSQL refuses that. The control gives away the table."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

WHAT = "TABLE t" if os.environ.get("CONTROL") else "SEQUENCE t_k_seq"


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        assert await ask(c, 1, "CREATE ROLE keeper; CREATE TABLE t (k serial)") == []
        print(await ask(c, 1, f"ALTER {WHAT} OWNER TO keeper"))
        got = await ask(c, 1, "SELECT count(DISTINCT relowner) FROM pg_class WHERE relname IN ('t', 't_k_seq')")
        return verdict("one owner", got, got == [["1"]])


sys.exit(asyncio.run(main()))
