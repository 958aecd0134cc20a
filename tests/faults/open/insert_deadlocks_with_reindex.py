"""A plain one-row INSERT with a serial key asks for its row and its index entries at once. REINDEX and DROP INDEX,
also CONCURRENTLY, lease the table and then the index (as do TRUNCATE and a table's copy). So nearly every insert
that is under way at that moment gets the entry, waits for the row, and fails with 40P01, though it runs outside any
transaction."""

import asyncio
import collections
import os
import sys
import time

from lib import ask, cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        await ask(c, 1, "CREATE TABLE t (id bigserial PRIMARY KEY, k int); CREATE INDEX t_k ON t (k)")
        bad, given = 0, 0

        async def repeat(node, statements, counts, rest):
            nonlocal given
            conn, end = await connect(c, node), time.monotonic() + 8
            while time.monotonic() < end:
                for sql in statements:
                    given += 1
                    try:
                        await conn.q(sql.format(-given))
                        counts[sql.split()[0], "ok"] += 1
                    except PgError as e:
                        counts[sql.split()[0], e.code] += 1
                    await asyncio.sleep(rest)

        # In the control the client gives the key, and the row is then leased before the entries.
        insert = "INSERT INTO t VALUES ({}, 1)" if CONTROL else "INSERT INTO t (k) VALUES (1)"
        for changes in (
            ["REINDEX TABLE CONCURRENTLY t"],
            ["DROP INDEX CONCURRENTLY t_k", "CREATE INDEX CONCURRENTLY t_k ON t (k)"],
        ):
            counts = collections.Counter()
            await asyncio.gather(repeat(1, changes, counts, 0.3), *(repeat(n, [insert], counts, 0) for n in c.members))
            bad += verdict(
                f"no insert fails beside {changes[0]}", dict(counts), all(code == "ok" for _, code in counts)
            )
        return int(bad > 0)


sys.exit(asyncio.run(main()))
