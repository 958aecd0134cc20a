"""A transaction adds two steps to a job, each time after making sure with ON CONFLICT DO NOTHING that the job is there.
It holds only a key share, so a worker's FOR NO KEY UPDATE SKIP LOCKED must find the job. The control makes sure
once."""

import asyncio
import os
import sys

from lib import ask, connect, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
ENSURE = "INSERT INTO jobs VALUES (1) ON CONFLICT DO NOTHING;"


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        a = await connect(c, 1)
        await a.q("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1)")
        await a.q("CREATE TABLE steps (id int PRIMARY KEY, job int REFERENCES jobs)")
        await a.q(f"BEGIN; {ENSURE} INSERT INTO steps VALUES (1, 1)")
        await a.q(f"{'' if CONTROL else ENSURE} INSERT INTO steps VALUES (2, 1)")
        got = await ask(c, 2, "SELECT id FROM jobs FOR NO KEY UPDATE SKIP LOCKED")
        await a.q("COMMIT")
        return verdict([["1"]], got, got == [["1"]])


sys.exit(asyncio.run(main()))
