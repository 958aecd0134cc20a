"""UPDATE .. WHERE EXISTS over a view of 100 random rows must write 100. The control uses IN."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

MADE = """
CREATE TABLE tickets (id int PRIMARY KEY, won bool);
INSERT INTO tickets SELECT generate_series(1, 200);
CREATE VIEW draw AS SELECT id FROM tickets ORDER BY random() LIMIT 100
"""
CONTROL = os.environ.get("CONTROL") == "1"
DRAWN = "id IN (SELECT id FROM draw)" if CONTROL else "EXISTS (SELECT FROM draw WHERE draw.id = tickets.id)"


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        assert await ask(c, 1, MADE) == []
        answers = [await ask(c, 1, f"UPDATE tickets SET won = true WHERE {DRAWN} RETURNING id") for _ in range(6)]
        got = [len(rows) if isinstance(rows, list) else rows for rows in answers]
        return verdict("100 rows each time, as in PostgreSQL 18", got, set(got) == {100})


sys.exit(asyncio.run(main()))
