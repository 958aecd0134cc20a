"""A write with RETURNING lease_release() that fails releases its lease all the same, if it changes an index or is
in a transaction. The manual says that a write that fails releases nothing, so the client goes on as the holder.
Another client takes the key and updates the row. The first client's second try is then an ordinary write, which is
not refused and overwrites that update."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
RELEASE = "" if CONTROL else " RETURNING lease_release()"


async def code(conn, sql):
    try:
        await conn.q(sql)
        return conn.tag
    except PgError as e:
        return e.code


async def main():
    with shared_cluster("--memory-mib 512 --row-cache-mib 32") as c:
        holder, rival, other = [await connect(c, n) for n in (1, 2, 3)]
        await holder.q("CREATE TABLE shipments (id int PRIMARY KEY, berth int UNIQUE, boxes int CHECK (boxes >= 0))")
        await holder.q("INSERT INTO shipments VALUES (1, 1, 10), (2, 2, 10), (3, 3, 10), (9, 9, 10)")
        await other.q("BEGIN; UPDATE shipments SET berth = 50 WHERE id = 9")
        await holder.q("SET lock_timeout = '200ms'")
        bad = 0
        for key, error, statements in [
            (1, "23505", [f"UPDATE shipments SET berth = 2 WHERE id = 1{RELEASE}"]),
            (2, "23514", ["BEGIN", f"UPDATE shipments SET boxes = -1 WHERE id = 2{RELEASE}", "ROLLBACK"]),
            (3, "55P03", [f"UPDATE shipments SET berth = 50 WHERE id = 3{RELEASE}"]),
        ]:
            await holder.q(f"SELECT lease_acquire('shipments', {key}, ttl => '1 min')")
            boxes = int(await holder.one(f"SELECT boxes FROM shipments WHERE id = {key}"))
            answers = [await code(holder, sql) for sql in statements]
            assert error in answers, answers
            granted = await rival.one(f"SELECT lease_try_acquire('shipments', {key})") is not None
            if granted:
                await rival.q(f"UPDATE shipments SET boxes = boxes + 100 WHERE id = {key} RETURNING lease_release()")
            second = await code(
                holder, f"UPDATE shipments SET boxes = {boxes + 1} WHERE id = {key} RETURNING lease_release()"
            )
            left = await rival.one(f"SELECT boxes FROM shipments WHERE id = {key}")
            bad |= verdict(
                f"after {error} the lease is still held, and the rival gets NULL",
                f"rival granted and added 100: {granted}; second try: {second}; boxes: {left}",
                not granted,
            )
        return bad


sys.exit(asyncio.run(main()))
