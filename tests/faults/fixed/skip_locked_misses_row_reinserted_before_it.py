"""A client replaces job 3 by a DELETE and an INSERT, logs that in another table, and commits. It then opens a SKIP LOCKED
cursor, and another client updates job 2. Job 3 was committed before the cursor opened, and nobody has held it since, so
the cursor must give all four jobs, as in PostgreSQL. In the control job 3 is updated instead."""

import asyncio
import os
import sys

from lib import connect, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
UPDATE, REPLACE = "UPDATE jobs SET n = 7 WHERE id = 3", "DELETE FROM jobs WHERE id = 3; INSERT INTO jobs VALUES (3, 7)"
DECLARE = "BEGIN; DECLARE c CURSOR FOR SELECT id FROM jobs ORDER BY id FOR UPDATE SKIP LOCKED"


async def main(c):
    worker, other, wrong = await connect(c, 1), await connect(c, 2), []
    await worker.q("CREATE TABLE jobs (id int PRIMARY KEY, n int); CREATE TABLE log (id int PRIMARY KEY)")
    await worker.q("INSERT INTO jobs SELECT generate_series(1, 4), 0")
    for turn in range(100):
        await worker.q(f"BEGIN; {UPDATE if CONTROL else REPLACE}; INSERT INTO log VALUES ({turn}); COMMIT; {DECLARE}")
        await other.q("UPDATE jobs SET n = n + 1 WHERE id = 2")
        jobs = [int(job) for (job,) in await worker.q("FETCH ALL c; COMMIT")]
        if jobs != [1, 2, 3, 4]:
            wrong.append(jobs)
    return verdict("all four jobs in 100 rounds", f"{len(wrong)} wrong, such as {wrong[:1]}", not wrong)


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
