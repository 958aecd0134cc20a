"""At REPEATABLE READ, a transaction may insert a key that somebody freed after its snapshot. From then on its
indexes disagree with its table. The snapshot's index entry of the deleted row now leads to the newly inserted row,
and the condition is not tested again: SELECT .. WHERE k = 10 returns a row whose k is 777, and DELETE .. WHERE k =
10 deletes that row and commits. Likewise, refilling a freed UNIQUE value hides a row of the snapshot from the index
only."""

import asyncio
import os
import sys

from lib import cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        a, b, bad = await connect(c, 1), await connect(c, 2), 0
        await a.q("CREATE TABLE t (id int PRIMARY KEY, k int); CREATE INDEX ON t (k)")
        await a.q("CREATE TABLE u (id int PRIMARY KEY, code int UNIQUE)")
        await a.q("INSERT INTO t SELECT g, g * 10 FROM generate_series(1, 1000) g")
        await a.q("INSERT INTO u SELECT g, g * 10 FROM generate_series(1, 1000) g")

        async def block(other):
            """The other session's change comes after the snapshot. The control puts it before."""
            if CONTROL:
                await b.q(other)
            await a.q("BEGIN ISOLATION LEVEL REPEATABLE READ")
            await a.q("SELECT count(*) FROM t")
            if not CONTROL:
                await b.q(other)

        await block("DELETE FROM t WHERE id = 1")
        try:
            await a.q("INSERT INTO t VALUES (1, 777)")
            got = await a.q("SELECT id, k FROM t WHERE k = 10")
            bad += verdict(
                "WHERE k = 10 gives only rows whose k is 10 (PostgreSQL: the old row 1, 10)",
                got,
                all(k == "10" for _, k in got),
            )
            got = await a.q("SELECT min(k) FROM t")
            bad += verdict("min(k) is 10 (PostgreSQL) or 20", got, got[0][0] in ("10", "20"))
            await a.q("DELETE FROM t WHERE k = 10")
            await a.q("COMMIT")
            got = await b.q("SELECT id, k FROM t WHERE id = 1")
            bad += verdict(
                "DELETE WHERE k = 10 fails with 40001 (PostgreSQL), or leaves the row (1, 777)",
                f"committed, and id 1 is {got}",
                got == [["1", "777"]],
            )
        except PgError as e:
            bad += verdict("at most 40001", e, e.code == "40001")
            await a.q("ROLLBACK")

        await block("UPDATE u SET code = 11 WHERE id = 1")
        try:
            await a.q("INSERT INTO u VALUES (2000, 10)")
            scan = await a.q("SELECT id FROM u WHERE code + 0 BETWEEN 9 AND 10 ORDER BY id")
            index = await a.q("SELECT id FROM u WHERE code BETWEEN 9 AND 10 ORDER BY id")
            bad += verdict(f"the unique index gives what a scan gives, {scan}", index, index == scan)
        except PgError as e:
            bad += verdict("at most 40001", e, e.code == "40001")
        return int(bad > 0)


sys.exit(asyncio.run(main()))
