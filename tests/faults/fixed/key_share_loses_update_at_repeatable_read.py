"""Clients read a counter FOR KEY SHARE at REPEATABLE READ, and write back one more. A key share waits for no update, so
one can be under way as it is granted. No commit may be lost. The control reads without a lock."""

import asyncio
import os
import sys
import time

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

LOCK = "" if os.environ.get("CONTROL") else "FOR KEY SHARE"
READ = "SELECT n FROM counters WHERE id = 1"
FORMS = [
    f"{READ} {LOCK}",
    f"{READ} LIMIT 1 {LOCK and LOCK + ' SKIP LOCKED'}",
    f"SELECT ({READ} {LOCK})",
    f"DECLARE c CURSOR FOR {READ} {LOCK}; FETCH c",
    f"SELECT n FROM one JOIN counters USING (id) {LOCK and LOCK + ' OF counters'}",
    f"{READ} {LOCK}; {READ}",
    f"INSERT INTO uses (counter) VALUES (1); {READ}",
    f"INSERT INTO uses (counter) VALUES (1); {READ} {LOCK}",
]


async def count(conn, form, until):
    commits = 0
    while time.monotonic() < until:
        try:
            await conn.q("BEGIN ISOLATION LEVEL REPEATABLE READ")
            [[n]] = [await conn.q(sql) for sql in form.split("; ")][-1]
            await conn.q(f"UPDATE counters SET n = {int(n) + 1} WHERE id = 1")
            await conn.q("COMMIT")
            commits += 1
        except PgError as error:
            assert error.code in ("40001", "40P01"), error
            await conn.q("ROLLBACK")
    return commits


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        conns = [await connect(c, 1 + n % 6) for n in range(12)]
        await conns[0].q("CREATE TABLE counters (id int PRIMARY KEY, n int); INSERT INTO counters VALUES (1, 0)")
        await conns[0].q("CREATE TABLE uses (counter int REFERENCES counters); CREATE TABLE one AS SELECT 1 AS id")
        lost = {}
        for form in FORMS:
            await conns[0].q("UPDATE counters SET n = 0")
            commits = sum(await asyncio.gather(*(count(conn, form, time.monotonic() + 1) for conn in conns)))
            commits += await count(conns[0], form, time.monotonic() + 0.1)
            [[n]] = await conns[0].q("SELECT n FROM counters")
            if not 0 < commits == int(n):
                lost[form] = f"{n} after {commits} commits"
        return verdict("every commit counted", lost, not lost)


sys.exit(asyncio.run(main()))
