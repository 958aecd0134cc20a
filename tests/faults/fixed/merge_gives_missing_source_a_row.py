"""In a MERGE's NOT MATCHED BY SOURCE, the source's whole row is a row of NULLs, where in PostgreSQL it is NULL. So
RETURNING to_jsonb(s) gives an object. The control returns a column of the source."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
MERGE = f"""CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE s (id int PRIMARY KEY); INSERT INTO t VALUES (1);
MERGE INTO t USING s ON s.id = t.id WHEN NOT MATCHED BY SOURCE THEN DELETE
RETURNING to_jsonb({"s.id" if CONTROL else "s"})"""


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        got = await ask(c, 1, MERGE)
        return verdict("NULL, as in PostgreSQL 18", got, got == [[None]])


sys.exit(asyncio.run(main()))
