"""A view that uses a table's whole row, as in to_jsonb(t), makes DROP COLUMN of any column fail with 2BP01, and CASCADE
drops the view. PostgreSQL drops only the column. In the control the view builds its object from a named column."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
BODY = "jsonb_build_object('id', id)" if CONTROL else "to_jsonb(t)"
MADE = f"""CREATE TABLE t (id int PRIMARY KEY, old int); INSERT INTO t VALUES (1, 2);
CREATE VIEW v AS SELECT {BODY} AS body FROM t"""
EXPECTED = [['{"id": 1}']]


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        assert await ask(c, 1, MADE) == []
        assert await ask(c, 1, "ALTER TABLE t DROP old CASCADE") == []
        got = await ask(c, 2, "TABLE v")
        return verdict(f"{EXPECTED}, as in PostgreSQL 18", got, got == EXPECTED)


sys.exit(asyncio.run(main()))
