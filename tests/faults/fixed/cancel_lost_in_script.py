"""A cancel that reaches a message of several statements is thrown away unless the statement that is running happens
to wait or to check for it. The next statement clears it. The script runs on and commits, although
`pg_cancel_backend` answered true. PostgreSQL stops such a script every time."""

import asyncio
import os
import sys
import time

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

# CONTROL: the same work, in one statement.
SCRIPT = (
    "UPDATE jobs SET runs = runs + 1 WHERE id = 1 AND (SELECT count(md5(i::text)) FROM generate_series(1, 60000000) i) > 0"
    if os.environ.get("CONTROL")
    else "UPDATE jobs SET runs = runs + 1 WHERE id = 1;" * 400_000
)


async def main():
    with shared_cluster("--memory-mib 512 --row-cache-mib 16") as c:
        admin = await connect(c, 2)
        await admin.q("CREATE TABLE jobs (id int PRIMARY KEY, runs int); INSERT INTO jobs VALUES (1, 0)")
        outcomes = []
        for _ in range(5):
            db = await connect(c, 1)
            pid = await db.one("SELECT pg_backend_pid()")
            running = asyncio.ensure_future(db.q(SCRIPT))
            while not await admin.q(
                f"SELECT 1 FROM pg_stat_activity WHERE pid = {pid} AND state = 'active' AND query LIKE 'UPDATE%'"
            ):
                await asyncio.sleep(0.01)
            await asyncio.sleep(0.1)
            assert await admin.one(f"SELECT pg_cancel_backend({pid})") == "t"
            began = time.monotonic()
            try:
                await running
                late = time.monotonic() - began
                outcomes.append(f"committed {late:.1f} s after the cancel" if late > 0.3 else "too late")
            except PgError as e:
                outcomes.append(e.code)
            db.close()
        print("runs saved:", await admin.one("SELECT runs FROM jobs"))
        return verdict("57014 five times", outcomes, not any("committed" in o for o in outcomes))


sys.exit(asyncio.run(main()))
