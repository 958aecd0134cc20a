"""A query sees all or nothing of a transaction that swaps two tables by renaming them and updates a row. That holds for a
lookup in an index which finds no entry, and so asks no tablet of the renamed table. The control has no index."""

import asyncio
import collections
import os
import sys
import time

from lib import connect, verdict
from shared import shared_cluster

SWAP = """ALTER TABLE live RENAME TO x; ALTER TABLE spare RENAME TO live; ALTER TABLE x RENAME TO spare;
    UPDATE current SET edition = 1 - edition"""
READ = "SELECT count(*) FROM current JOIN live USING (edition) WHERE current.id = 1"


async def read(conn, counts):
    while True:
        counts[await conn.one(READ)] += 1


async def main():
    with shared_cluster("--memory-mib 256 --threads 1", 6) as c:
        conn, counts = await connect(c, 1), collections.Counter()
        for table, edition in ("current", 0), ("live", 0), ("spare", 1):
            await conn.q(
                f"CREATE TABLE {table} (id int PRIMARY KEY, edition int); INSERT INTO {table} VALUES (1, {edition})"
            )
            if table != "current" and os.environ.get("CONTROL") != "1":
                await conn.q(f"CREATE INDEX ON {table} (edition)")
        readers = [asyncio.create_task(read(await connect(c, node), counts)) for node in (2, 3)]
        end = time.monotonic() + 8
        while time.monotonic() < end:
            await conn.q(SWAP)
        assert not any(reader.done() for reader in readers)
        return verdict("every count is 1", dict(counts), set(counts) == {"1"})


sys.exit(asyncio.run(main()))
