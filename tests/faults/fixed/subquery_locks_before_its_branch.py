"""A read must neither take nor wait for the leases of a locking subquery whose branch no row reaches, and must take
them if one does. In the control a condition that reads no row rules the branch out."""

import asyncio
import os
import sys

from lib import ask, connect, verdict
from shared import shared_cluster

NEVER = "1 < 0" if os.environ.get("CONTROL") == "1" else "id < 0"
LOCK = "(SELECT id FROM held FOR UPDATE NOWAIT)"
MADE = """CREATE TABLE held (id int PRIMARY KEY); INSERT INTO held VALUES (7);
CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 3000)"""
READS = [
    f"SELECT CASE WHEN {{}} THEN {LOCK} ELSE 1 END FROM t WHERE id = 5",
    f"SELECT max(CASE WHEN {{}} THEN {LOCK} ELSE 1 END) FROM t",
    f"SELECT count(*) + 1 FROM t WHERE ({{}} AND id IN {LOCK}) IS TRUE",
    f"SELECT 1 FROM t WHERE id = 5 AND (NOT {{}} OR EXISTS {LOCK} OR id = {LOCK})",
]


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        assert await ask(c, 1, MADE) == []
        reader, holder, got = await connect(c, 1), await connect(c, 2), []

        async def is_held():
            return "55P03" in await ask(c, 3, f"SELECT {LOCK}")

        await holder.q("BEGIN; SELECT FROM held FOR UPDATE")
        for read in READS:
            got.append((await ask(c, 1, read.format(NEVER)), "55P03" in await ask(c, 1, read.format("id = 5"))))
        await holder.q("COMMIT")
        await reader.q("BEGIN")
        await reader.q(READS[0].format("id = 5").replace(" NOWAIT", ""))
        got.append(await is_held())
        expected = [([["1"]], True)] * len(READS) + [True]
        return verdict(expected, got, got == expected)


sys.exit(asyncio.run(main()))
