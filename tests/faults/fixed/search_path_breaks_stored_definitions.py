"""With pg_catalog last in the path and a user's domain called name, an INSERT or a read of a view fails with 0A000,
though neither names a type: a stored definition has the built-in one. CONTROL=1 leaves pg_catalog out of the path."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def main(c):
    db = await connect(c, 1)
    await db.q("CREATE TABLE t (id int PRIMARY KEY, who text DEFAULT 'nobody'::name)")
    await db.q("CREATE VIEW v AS SELECT who::name FROM t")
    await db.q("CREATE DOMAIN public.name AS text")
    await db.q("SET search_path = public" + ("" if CONTROL else ", pg_catalog"))
    got = []
    for statement in "INSERT INTO t VALUES (1)", "SELECT * FROM v":
        try:
            got.append(await db.q(statement))
        except PgError as error:
            got.append(str(error))
    return verdict([[], [["nobody"]]], got, got == [[], [["nobody"]]])


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(asyncio.wait_for(main(c), 120)))
