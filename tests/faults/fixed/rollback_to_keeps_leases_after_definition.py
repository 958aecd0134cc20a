"""ROLLBACK TO keeps its leases once the transaction has changed a definition, even of a temporary table. The control changes none."""

import asyncio
import os
import sys

from lib import ask, connect, verdict
from shared import shared_cluster

FIRST = "SELECT" if os.environ.get("CONTROL") else "CREATE TEMPORARY TABLE scratch (n int)"
CLAIM = "SELECT id FROM jobs FOR UPDATE SKIP LOCKED"


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        worker = await connect(c, 1)
        await worker.q("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1)")
        await worker.q(f"BEGIN; {FIRST}; SAVEPOINT attempt; {CLAIM}; ROLLBACK TO attempt")
        got = await ask(c, 2, CLAIM)
        return verdict([["1"]], got, got == [["1"]])


sys.exit(asyncio.run(main()))
