"""A transaction locks a range over two tablets, while another client's large writes queue on the way to the second.
Its place in that tablet's line must not outlast it, so its rows are free after COMMIT."""

import asyncio
import os
import sys
import time

from lib import cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL")


async def write_large_rows(conn, key):
    while not CONTROL:
        await conn.q(f"INSERT INTO t VALUES ({key}, repeat('x', 4000000)) ON CONFLICT (id) DO NOTHING")


async def outcome(conn, sql):
    try:
        return await conn.q(sql)
    except PgError as e:
        return e.code


async def main():
    with cluster("--memory-mib 400 --threads 1 --split-kib 1024") as c:
        admin = await connect(c, 1)
        await admin.q("CREATE TABLE t (id int PRIMARY KEY, body text)")
        await admin.q("INSERT INTO t SELECT i, repeat(md5(i::text), 100) FROM generate_series(1, 100) i")
        while True:
            await asyncio.sleep(2)
            tablets = await admin.q("SELECT * FROM leasegrid.tablets WHERE table_name = 't'")
            if len(tablets) > 1:
                break
        last = next(row for row in tablets if row[3] is None)
        edge, node = int(last[2].strip("()")), next(n for n in c.members if n != int(last[4]))
        writers = [asyncio.create_task(write_large_rows(await connect(c, node), key)) for key in (99, 100)]
        locker, other, end = await connect(c, node), await connect(c, int(last[4])), time.monotonic() + 15
        free = got = [[[str(edge)]], [[str(edge)]]]
        while got == free and time.monotonic() < end:
            await locker.q(f"BEGIN; SELECT id FROM t WHERE id BETWEEN {edge - 1} AND {edge} FOR UPDATE; COMMIT")
            await asyncio.sleep(0.5)
            look = f"SELECT id FROM t WHERE id = {edge} FOR UPDATE "
            got = [await outcome(other, look + how) for how in ("NOWAIT", "SKIP LOCKED")]
        began = time.monotonic()
        await other.q(f"UPDATE t SET body = '' WHERE id = {edge}")
        for writer in writers:
            writer.cancel()
        return verdict(
            f"half a second after COMMIT, NOWAIT and SKIP LOCKED give {free}",
            f"{got}, and an UPDATE then took {time.monotonic() - began:.1f} s",
            got == free,
        )


sys.exit(asyncio.run(main()))
