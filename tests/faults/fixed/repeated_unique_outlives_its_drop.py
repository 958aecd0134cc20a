"""CREATE TABLE makes a constraint for each of two equal UNIQUE clauses, where PostgreSQL makes one. So a migration that
drops that one leaves the column unique. In the control it is declared once."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
MADE = f"CREATE TABLE t (id int PRIMARY KEY, email text UNIQUE{'' if CONTROL else ', UNIQUE (email)'})"


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        assert await ask(c, 1, MADE) == []
        assert await ask(c, 1, "ALTER TABLE t DROP CONSTRAINT t_email_key") == []
        got = await ask(c, 2, "INSERT INTO t VALUES (1, 'a'), (2, 'a')")
        return verdict("both rows are saved, as in PostgreSQL 18", got, got == [])


sys.exit(asyncio.run(main()))
