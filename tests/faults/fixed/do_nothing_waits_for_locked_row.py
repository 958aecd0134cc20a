"""ON CONFLICT DO NOTHING waits for a row that is only locked, where PostgreSQL waits only for a writer. The control locks another row."""

import asyncio
import os
import sys

from lib import ask, connect, verdict
from shared import shared_cluster

LOCKED = 2 if os.environ.get("CONTROL") else 1


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        worker = await connect(c, 1)
        await worker.q("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1), (2)")
        await worker.q(f"BEGIN; SELECT FROM jobs WHERE id = {LOCKED} FOR UPDATE")
        got = await ask(c, 2, "SET lock_timeout = '2 s'; INSERT INTO jobs VALUES (1) ON CONFLICT DO NOTHING")
        return verdict([], got, got == [])


sys.exit(asyncio.run(main()))
