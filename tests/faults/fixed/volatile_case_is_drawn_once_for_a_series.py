"""Beside a set-returning function in the select list, `random()` in a CASE or COALESCE that has a subquery must be drawn
for each of the function's rows. The control has a constant for the subquery."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

OWNER = "7" if os.environ.get("CONTROL") == "1" else "(SELECT max(id) FROM users)"
FILL = f"INSERT INTO t SELECT generate_series(1, 200), CASE WHEN random() < 0.5 THEN {OWNER} ELSE 0 END"


async def main():
    with shared_cluster("--memory-mib 256 --threads 1") as c:
        await ask(c, 1, "CREATE TABLE users (id int PRIMARY KEY); CREATE TABLE t (id int PRIMARY KEY, owner int)")
        await ask(c, 1, "INSERT INTO users VALUES (7)")
        assert await ask(c, 1, FILL) == []
        got = await ask(c, 1, "SELECT owner, count(*) FROM t GROUP BY 1 ORDER BY 1")
        return verdict("about 100 rows each for owners 0 and 7", got, [row[0] for row in got] == ["0", "7"])


sys.exit(asyncio.run(main()))
