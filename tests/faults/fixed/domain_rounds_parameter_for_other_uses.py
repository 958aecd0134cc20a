"""A parameter goes into a column of a domain that rounds, and is also used as a plain numeric. That use must get
the exact value, or else the statement must be refused. PostgreSQL does the first for the UPDATE, and the second for
the INSERT. The control has no domain."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

TYPE = "numeric(6, 2)" if os.environ.get("CONTROL") == "1" else "cents"


async def main(c):
    await ask(c, 1, "CREATE DOMAIN cents AS numeric(6, 2)")
    await ask(c, 1, f"CREATE TABLE t (billed {TYPE}, exact numeric); INSERT INTO t VALUES (0, 0)")
    statements = "UPDATE t SET billed = $1 RETURNING billed - $1", "INSERT INTO t VALUES ($1, $1) RETURNING exact"
    rest, exact = [await ask(c, 1, f"PREPARE p AS {sql}; EXECUTE p(1.236)") for sql in statements]
    ok = rest == [["0.004"]] and (exact == [["1.236"]] or "42P08" in exact)
    return verdict("0.004, and 1.236 or 42P08", (rest, exact), ok)


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
