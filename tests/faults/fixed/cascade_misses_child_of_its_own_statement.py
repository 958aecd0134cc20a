"""A DELETE whose WITH inserts a child of the deleted row fails with 23503. In PostgreSQL the cascade comes first, and
takes that child too. The control uses two statements."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

MADE = """CREATE TABLE parents (id int PRIMARY KEY); INSERT INTO parents VALUES (1);
CREATE TABLE children (id int PRIMARY KEY, parent int REFERENCES parents ON DELETE CASCADE)"""
INSERT, DELETE = "INSERT INTO children VALUES (1, 1)", "DELETE FROM parents WHERE id = 1"
BOTH = f"{INSERT}; {DELETE}" if os.environ.get("CONTROL") else f"WITH new AS ({INSERT}) {DELETE}"


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        assert await ask(c, 1, MADE) == []
        got = await ask(c, 1, f"{BOTH}; SELECT id FROM parents UNION ALL SELECT id FROM children")
        return verdict("no rows left, as in PostgreSQL 18", got, got == [])


sys.exit(asyncio.run(main()))
