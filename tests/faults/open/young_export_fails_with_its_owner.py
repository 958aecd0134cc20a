"""An export beside writes fails with 72000 if a tablet's owner is killed in its first 3 s, before its snapshot is kept.
In the control it is older."""

import asyncio
import contextlib
import os
import sys

from lib import cluster, connect, verdict
from pg import PgError

ROWS = 150_000


async def keep_writing(c, node):
    writer = await connect(c, node)
    while True:
        with contextlib.suppress(PgError):
            await writer.q("UPDATE t SET body = repeat(md5(random()::text), 64) WHERE k <= 200")
        await asyncio.sleep(0.05)


async def export(c, admin):
    owner = int(await admin.one("SELECT owner FROM leasegrid.tablets WHERE table_name = 't'"))
    gateway = owner % len(c.members) + 1
    reader, writes = await connect(c, gateway), asyncio.create_task(keep_writing(c, gateway))
    await reader.q(f"SET leasegrid.workers = {len(c.members)}; BEGIN; DECLARE export CURSOR FOR SELECT * FROM t")
    rows = await reader.q("FETCH 10 FROM export")
    await asyncio.sleep(6 if os.environ.get("CONTROL") else 0.7)
    c.kill(owner)
    try:
        got = len(rows + await reader.q("FETCH ALL FROM export"))
    except PgError as error:
        got = error.code
    writes.cancel()
    reader.close()
    c.start(owner)
    assert not (problems := await asyncio.to_thread(c.wait_healthy, 120)), problems
    return got


async def main(c):
    await (await connect(c, 1)).q(f"""CREATE TABLE t (k int PRIMARY KEY, body text);
        INSERT INTO t SELECT k, md5(k::text) FROM generate_series(1, {ROWS}) k""")
    got = [await export(c, await connect(c, 1)) for _ in range(3)]
    return verdict([ROWS] * 3, got, got == [ROWS] * 3)


with cluster("--memory-mib 512 --row-cache-mib 16 --segment-kib 256 --split-kib 1024") as c:
    sys.exit(asyncio.run(main(c)))
