"""A cursor with SKIP LOCKED is open, and has fetched nothing. Another transaction locks its table, and moves 10 from a
job's budget to the job. The cursor then shows the new job beside the old budget: half of that transaction.
In PostgreSQL, LOCK TABLE waits for the cursor's transaction.

With CONTROL=1 the cursor has no SKIP LOCKED, and LOCK TABLE waits."""

import asyncio
import os
import sys

from lib import ask, connect, verdict
from pg import PgError
from shared import shared_cluster

SKIP = "" if os.environ.get("CONTROL") == "1" else "SKIP LOCKED"
SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, spent int);
CREATE TABLE budgets (id int PRIMARY KEY, rest int);
INSERT INTO jobs VALUES (1, 0);
INSERT INTO budgets VALUES (1, 100)
"""
MOVE = """
BEGIN; SET LOCAL lock_timeout = '2s'; LOCK TABLE jobs;
UPDATE jobs SET spent = spent + 10; UPDATE budgets SET rest = rest - 10; COMMIT
"""


async def main(c):
    worker = await connect(c, 1)
    await worker.q(SCHEMA)
    await worker.q("BEGIN")
    await worker.q(
        f"DECLARE due CURSOR FOR SELECT spent + rest FROM jobs JOIN budgets USING (id) FOR UPDATE OF jobs {SKIP}"
    )
    print("the move:", await ask(c, 2, MOVE) or "committed")
    try:
        got = await worker.q("FETCH ALL FROM due")
    except PgError as error:
        got = error.code
    return verdict([["100"]], got, got in ([["100"]], [], "40001"))


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
