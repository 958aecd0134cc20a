"""A worker deletes its finished job, and claims the next in RETURNING. It is given the job that it has just deleted.
PostgreSQL gives the next, as a lock passes over a row that its own statement has written.

With CONTROL=1 the DELETE stands in a WITH before the same query."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

NEXT = "SELECT id FROM jobs ORDER BY due LIMIT 1 FOR UPDATE SKIP LOCKED"
FINISH = "DELETE FROM jobs WHERE id = 1"
SQL = (
    f"WITH done AS ({FINISH} RETURNING id) {NEXT}"
    if os.environ.get("CONTROL") == "1"
    else f"{FINISH} RETURNING ({NEXT})"
)


async def main(c):
    assert (
        await ask(
            c, 1, "CREATE TABLE jobs (id int PRIMARY KEY, due int); INSERT INTO jobs VALUES (1, 1), (2, 2), (3, 3)"
        )
        == []
    )
    got = await ask(c, 1, SQL)
    return verdict([["2"]], got, got == [["2"]] or "0A000" in got)


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
