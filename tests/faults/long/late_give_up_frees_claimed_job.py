"""A worker locks very many jobs behind a savepoint, and rolls back. It then claims the first job with SKIP LOCKED.
No other worker may get that job while its transaction lasts, unless that then fails. In the control it waits for the
others to be free before it claims."""

import asyncio
import os
import sys
import time

from lib import ask, cluster, connect, verdict
from pg import PgError

ROWS = int(os.environ.get("ROWS", 2_500_000))
CLAIM = "SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"


async def main():
    with cluster("--memory-mib 4096 --row-cache-mib 16", 6) as c:
        first = await connect(c, 1)
        await first.q("CREATE TABLE jobs (id int PRIMARY KEY)")
        await first.q(f"INSERT INTO jobs SELECT generate_series(1, {ROWS})")
        await first.q("BEGIN; SAVEPOINT attempt; SELECT count(*) FROM (SELECT FROM jobs FOR UPDATE) AS locked")
        began = time.monotonic()
        await first.q("ROLLBACK TO attempt")
        print(f"ROLLBACK TO took {time.monotonic() - began:.1f} s")
        if os.environ.get("CONTROL"):
            await ask(c, 2, "SELECT FROM jobs WHERE id = 1 FOR UPDATE")
        job = await first.one(CLAIM)
        other = await ask(c, 2, f"SET lock_timeout = '5s'; DELETE FROM jobs WHERE id = {job} RETURNING id")
        try:
            await first.q("COMMIT")
        except PgError as error:
            return verdict("40001", error, error.code == "40001")
        return verdict(f"55P03 for job {job}, whose holder has committed", other, "55P03" in other)


sys.exit(asyncio.run(main()))
