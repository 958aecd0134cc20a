"""A job is deleted after a REPEATABLE READ transaction has taken its snapshot. A worker looks for it with FOR UPDATE,
and finds none. The transaction then inserts that job with DO NOTHING. It should wait and save the row, but fails with
40001, since its snapshot still has the old one. In the control the worker has ended first."""

import asyncio
import os
import sys

from lib import ask, connect, verdict
from shared import shared_cluster


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        worker, producer = await connect(c, 1), await connect(c, 2)
        await worker.q("CREATE TABLE jobs (id int PRIMARY KEY, body text); INSERT INTO jobs VALUES (1, 'old')")
        await producer.q("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM jobs WHERE id = 2")
        await worker.q("DELETE FROM jobs WHERE id = 1")
        assert await worker.q("BEGIN; SELECT id FROM jobs WHERE id = 1 FOR UPDATE") == []
        if os.environ.get("CONTROL"):
            await worker.q("COMMIT; BEGIN")
        insert = asyncio.create_task(producer.q("INSERT INTO jobs VALUES (1, 'new') ON CONFLICT DO NOTHING; COMMIT"))
        await asyncio.wait([insert], timeout=1)
        await worker.q("COMMIT")
        [error] = await asyncio.gather(insert, return_exceptions=True)
        print("the insert:", error or "committed")
        expected, got = [["1", "new"]], await ask(c, 3, "SELECT * FROM jobs")
        return verdict(expected, got, got == expected)


sys.exit(asyncio.run(main()))
