"""ALTER COLUMN TYPE succeeds though a NOT VALID check of that column cannot take the new type. From then on every
INSERT and UPDATE of the table fails with 42883. In the control the check is valid, and the change is refused."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
MADE = f"""CREATE TABLE hubs (id int PRIMARY KEY, zip int, docks int); INSERT INTO hubs VALUES (1, 5, 1);
ALTER TABLE hubs ADD CHECK (zip > 0) {"" if CONTROL else "NOT VALID"}"""


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        assert await ask(c, 1, MADE) == []
        altered = await ask(c, 1, "ALTER TABLE hubs ALTER zip TYPE text")
        writes = [await ask(c, 2, sql) for sql in ("INSERT INTO hubs (id) VALUES (2)", "UPDATE hubs SET docks = 2")]
        return verdict("42883 for the change, and both writes succeed", [altered, *writes], writes == [[], []])


sys.exit(asyncio.run(main()))
