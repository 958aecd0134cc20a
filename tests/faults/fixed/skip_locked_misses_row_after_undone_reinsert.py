"""A SKIP LOCKED cursor is open over four jobs. Another transaction deletes job 3 and inserts it again, but undoes both
by ROLLBACK TO. It updates job 2, and commits. Job 3 is free and unchanged, so the cursor must give all four, as in
PostgreSQL. In the control only a delete is undone."""

import asyncio
import os
import sys

from lib import connect, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def main(c):
    reader, writer = await connect(c, 1), await connect(c, 2)
    await writer.q("CREATE TABLE jobs (id int PRIMARY KEY, n int)")
    await writer.q("INSERT INTO jobs SELECT generate_series(1, 4), 0")
    await reader.q("BEGIN; DECLARE c CURSOR FOR SELECT id FROM jobs ORDER BY id FOR UPDATE SKIP LOCKED")
    await writer.q("BEGIN; SAVEPOINT s; DELETE FROM jobs WHERE id = 3")
    if not CONTROL:
        await writer.q("INSERT INTO jobs VALUES (3, 7)")
    await writer.q("ROLLBACK TO s; UPDATE jobs SET n = 1 WHERE id = 2; COMMIT")
    got = [int(job) for (job,) in await reader.q("FETCH ALL c")]
    return verdict([1, 2, 3, 4], got, got == [1, 2, 3, 4])


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
