"""A list made from VALUES must not scan its subquery's table for each outer row. The control uses unnest."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

ITEMS = "unnest(ARRAY[id, -id])" if os.environ.get("CONTROL") == "1" else "(VALUES (id), (-id))"
QUERY = f"SELECT sum(cardinality(ARRAY(SELECT x FROM {ITEMS} v (x) WHERE x IN (SELECT id + 0 FROM t)))) FROM t"


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        made = "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 60000)"
        assert await ask(c, 1, made) == []
        got = [await ask(c, 1, QUERY) for _ in range(1)]
        return verdict("60000, as in PostgreSQL 18", got, all(own == [["60000"]] for own in got))


sys.exit(asyncio.run(main()))
