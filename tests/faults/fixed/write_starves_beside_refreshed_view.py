"""A job runs CREATE OR REPLACE VIEW five times a second. A longer INSERT .. SELECT from that view still ends, both alone and in
a block at READ COMMITTED. So does an UPDATE, if the text stays the same. The control reads the view's table."""

import asyncio
import itertools
import os
import sys

from lib import ask, connect, verdict
from shared import shared_cluster

SOURCE = "items" if os.environ.get("CONTROL") == "1" else "shown"
VIEW = "CREATE OR REPLACE VIEW shown AS SELECT id FROM items"


async def refresh(conn, endings, stop):
    for ending in itertools.takewhile(lambda _: not stop.is_set(), itertools.cycle(endings)):
        await conn.q(VIEW + ending)
        await asyncio.sleep(0.2)


async def main():
    with shared_cluster("--memory-mib 512 --threads 1", 6) as c:
        conn = await connect(c, 1)
        await conn.q("CREATE TABLE items AS SELECT id FROM generate_series(1, 100000) id")
        await conn.q("CREATE TABLE report (id int);" + VIEW)
        got, same, varied = [], [""], ["", " WHERE id > 0"]
        copy = f"INSERT INTO report SELECT id FROM {SOURCE}"
        update = f"UPDATE report r SET id = s.id FROM {SOURCE} s WHERE s.id = r.id AND r.id % 4 = 0"
        for write, endings in (copy, varied), (update, same):
            # Otherwise this job's first round would change the text that the last job left.
            await conn.q(VIEW)
            stop = asyncio.Event()
            job = asyncio.create_task(refresh(await connect(c, 1), endings, stop))
            got += [
                await ask(c, 2, sql, 60) for sql in (f"BEGIN; INSERT INTO report VALUES (0); {write}; COMMIT", write)
            ]
            assert not job.done()
            stop.set()
            await job
        return verdict([[]] * 4, got, got == [[]] * 4)


sys.exit(asyncio.run(main()))
