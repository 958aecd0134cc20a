"""`random(5, 1)` must not fail a statement if no row reaches it, even if it decides about a subquery. The bounds would usually
be parameters, as here. The control has a constant for the subquery."""

import asyncio
import os
import sys

from lib import ask, connect, verdict
from pg import PgError
from shared import shared_cluster

THEN = "1" if os.environ.get("CONTROL") == "1" else "(SELECT max(id) FROM t)"
QUERY = f"SELECT CASE WHEN $1 <= $2 THEN CASE WHEN random($1, $2) > 0 THEN {THEN} END ELSE 0 END FROM t"


async def main():
    with shared_cluster("--memory-mib 256 --threads 1") as c:
        await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY)")
        await ask(c, 1, "INSERT INTO t VALUES (1)")
        db = await connect(c, 1)
        await db.q(f"PREPARE p (int, int) AS {QUERY}")
        try:
            got = await db.q("EXECUTE p (5, 1)")
        except PgError as e:
            got = str(e)
        return verdict([["0"]], got, got == [["0"]])


sys.exit(asyncio.run(main()))
