"""A table whose schema and name are not in Latin letters makes every `leasegrid backup` fail.

With CONTROL=1 the names are in ASCII.
"""

import asyncio
import os
import sys

from cluster import cli
from lib import ask, cluster, verdict

NAMES = (
    ("accounts", "journal") if os.environ.get("CONTROL") else ("бухгалтерский_учёт", "журнал_хозяйственных_операций")
)
SCHEMA, TABLE = NAMES[0], ".".join(NAMES)


async def main() -> int:
    with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        made = await ask(c, 1, f"CREATE SCHEMA {SCHEMA}; CREATE TABLE {TABLE} (id int); INSERT INTO {TABLE} VALUES (1)")
        assert made == [], made
        print("backup:", cli("backup", f"{c.root}/backup", "--url", c.url(1)))
        assert await ask(c, 1, f"DROP SCHEMA {SCHEMA} CASCADE") == []
        print("restore:", cli("restore", f"{c.root}/backup", "--url", c.url(1)))
        got = await ask(c, 1, f"SELECT id FROM {TABLE}")
        return verdict([["1"]], got, got == [["1"]])


sys.exit(asyncio.run(main()))
