"""A migration has the catalog in hand, and waits for a view's writer, which then makes a table. Both should commit, as they
do in the control, at READ COMMITTED. But the migration gets 40P01."""

import asyncio
import os
import sys

from lib import ask, cluster, connect, verdict

WAITERS = "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'"
BEGINNINGS = [
    "BEGIN ISOLATION LEVEL REPEATABLE READ",
    "BEGIN ISOLATION LEVEL SERIALIZABLE",
    "BEGIN; DROP ROLE gone",
]


async def main(c):
    writer, got = await connect(c, 1), {}
    await writer.q("CREATE TABLE t (n int); CREATE VIEW v AS SELECT -1 AS n; CREATE ROLE gone")
    for n, begin in enumerate(["BEGIN"] if os.environ.get("CONTROL") else BEGINNINGS):
        await writer.q("BEGIN; INSERT INTO t SELECT n FROM v")
        steps = f"{begin}; CREATE TABLE one{n} (); CREATE OR REPLACE VIEW v AS SELECT {n} AS n; COMMIT"
        migration = asyncio.create_task(ask(c, 2, steps))
        while not migration.done() and await ask(c, 2, WAITERS) != [["1"]]:
            await asyncio.sleep(0.05)
        got[begin] = await asyncio.gather(
            writer.q(f"CREATE TABLE two{n} (); COMMIT"), migration, return_exceptions=True
        )
    return verdict("both commit", got, all(both == [[], []] for both in got.values()))


with cluster("--memory-mib 512 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
