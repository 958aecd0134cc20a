"""After a long migration, keep_changes is raised a little. The copied rows then age from before their commit again, so
a reader that is 5 s behind gets 72000. With CONTROL=1 the copy is the migration's last step."""

import asyncio
import json
import os
import sys
from collections import Counter

from lib import cluster, connect, verdict
from pg import PgError

ROWS = 6000


async def main() -> int:
    with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        db, reader = await connect(c, 1), await connect(c, 2)
        await db.q("CREATE TABLE t (id int PRIMARY KEY, n int) WITH (keep_changes = '10 seconds')")
        await db.q(f"INSERT INTO t SELECT g, g FROM generate_series(1, {ROWS}) g")
        cursor = json.loads(str(await reader.one("SELECT leasegrid_feed('t')")).split("\n")[-1])["cursor"]

        # The sleep stands for a migration's other steps.
        steps = ["ALTER TABLE t ALTER n TYPE bigint", "SELECT pg_sleep(30)"]
        if os.environ.get("CONTROL"):
            steps.reverse()
        migration = asyncio.create_task(db.q(f"BEGIN; {'; '.join(steps)}; COMMIT"))

        await migration
        await db.q("ALTER TABLE t SET (keep_changes = '20 seconds')")
        await asyncio.sleep(5)

        got: Counter[str] = Counter()
        while True:
            had_committed = migration.done()
            try:
                page = await reader.one(f"SELECT leasegrid_feed('t', '{cursor}', wait => '200 ms')")
            except PgError as error:
                got[str(error)] += 1
                break
            *lines, mark = map(json.loads, str(page).split("\n"))
            got.update(line["op"] for line in lines if "op" in line)
            cursor = mark["cursor"]
            if had_committed and mark["caught_up"]:
                break
        await migration
        expected = {"t": 1, "c": ROWS}
        return verdict(expected, dict(got), got == expected)


sys.exit(asyncio.run(main()))
