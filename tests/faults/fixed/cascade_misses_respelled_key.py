"""A numeric parent key goes from 1.0 to 1.00, and no ON UPDATE action runs. The control changes it to 1.50."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

MADE = """CREATE TABLE p (id numeric PRIMARY KEY); INSERT INTO p VALUES (1.0);
CREATE TABLE c (a numeric REFERENCES p ON UPDATE CASCADE, b numeric REFERENCES p ON UPDATE SET NULL);
INSERT INTO c VALUES (1.0, 1.0)"""
TRIGGER = """UPDATE p SET id = 1.00"""
CONTROL = """UPDATE p SET id = 1.50"""
CHECK = """SELECT id, a, b FROM p, c"""


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        assert await ask(c, 1, MADE) == []
        answer = await ask(c, 1, CONTROL if os.environ.get("CONTROL") else TRIGGER)
        rows = await ask(c, 2, CHECK)
        return verdict(
            "a is spelled as id, and b is NULL, as in PostgreSQL 18", (answer, rows), rows[0][1:] == [rows[0][0], None]
        )


sys.exit(asyncio.run(main()))
