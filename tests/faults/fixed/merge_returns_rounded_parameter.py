"""MERGE sets a column of a domain that rounds to a parameter, and returns the difference. That must be 0.004, as in
PostgreSQL. The control uses UPDATE."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def main(c):
    made = "CREATE DOMAIN cents AS numeric(6, 2); CREATE TABLE t (id int, billed cents); INSERT INTO t VALUES (1, 0)"
    assert await ask(c, 1, made) == []
    write = "UPDATE t" if CONTROL else "MERGE INTO t USING (VALUES (1)) s (k) ON id = k WHEN MATCHED THEN UPDATE"
    got = await ask(c, 1, f"PREPARE p AS {write} SET billed = $1 RETURNING billed - $1; EXECUTE p(1.236)")
    return verdict("0.004", got, got == [["0.004"]])


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
