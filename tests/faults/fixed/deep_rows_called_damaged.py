"""Rows that WITH queries have nested over 200 deep are refused with 54001, and not called damaged.
The control nests them 200 deep."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    with shared_cluster("--memory-mib 512 --row-cache-mib 16 --threads 1", 6) as c:
        await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2), (3)")
        steps, nested = 10 if CONTROL else 11, "row(" * 20 + "r" + ")" * 20
        chain = "".join(f", c{i + 1} AS (SELECT {nested} r FROM c{i})" for i in range(steps))
        query = f"WITH c0 AS (SELECT id r FROM t){chain} SELECT count(*) FROM (SELECT r FROM c{steps} GROUP BY r) x"
        got = await ask(c, 1, query)
        return verdict("3, or 54001", got, got == [["3"]] or "ERROR 54001" in got)


sys.exit(asyncio.run(main()))
