"""Transactions that all lock their rows in one agreed order cannot deadlock in PostgreSQL, which is the standard
cure. Here they do, unless that order happens to be the key's own: a driver's batch of UPDATEs is leased in key
order, and so is SELECT .. ORDER BY .. FOR UPDATE, whatever its ORDER BY says. Both clients below go from the
highest id down, and one gets 40P01."""

import asyncio
import os
import re
import sys

from lib import connect, verdict
from pg import PgError, _frame
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def answer(conn, sql):
    """The rows, or the SQLSTATE."""
    try:
        return await conn.q(sql)
    except PgError as e:
        return e.code


def run(sql, portal=b"", rows=0):
    """Parse, Bind and Execute."""
    return _frame(b"P", b"\0" + sql.encode() + bytes(3)) + _frame(b"B", portal + bytes(8)) + execute(portal, rows)


def execute(portal, rows):
    return _frame(b"E", portal + b"\0" + rows.to_bytes(4, "big"))


async def until_ready(conn):
    seen = []
    while (message := await conn._next())[0] != b"Z":
        seen.append(message)
    return seen


async def main():
    with shared_cluster("--memory-mib 512 --row-cache-mib 32", 6) as c:
        conn = await connect(c, 1)
        await conn.q("CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0), (2, 0), (3, 0)")
        first, second, third = (1, 2, 3) if CONTROL else (3, 2, 1)
        update = "UPDATE t SET v = v + 1 WHERE id = %s"
        batch = _frame(b"P", b"\0" + (update % "$1").encode() + bytes(3)) + b"".join(
            _frame(b"B", bytes(4) + b"\0\1\0\0\0\1" + b"%d" % n + bytes(2)) + execute(b"", 0)
            for n in (first, second, third)
        )
        query = run(f"SELECT * FROM t WHERE id IN (1, 2, 3) ORDER BY id {'' if CONTROL else 'DESC'} FOR UPDATE")
        other, got, expected = await connect(c, 2), [], [[], []]
        for request in batch, query:
            conn.w.write(batch + _frame(b"S", b""))  # as any earlier use would, this caches the plan
            await until_ready(conn)
            await other.q("BEGIN;" + update % second)
            await conn.q("BEGIN; SELECT count(*) FROM t")
            conn.w.write(request + _frame(b"S", b""))
            await asyncio.sleep(1)
            errors = [said for said in [await answer(other, update % third)] if said]
            await other.q("COMMIT")
            errors += [
                re.search(rb"\0C(.....)", body)[1].decode() for kind, body in await until_ready(conn) if kind == b"E"
            ]
            await conn.q("COMMIT")
            got.append(errors)
        return verdict(f"{expected}, as in PostgreSQL 18", got, got == expected)


sys.exit(asyncio.run(main()))
