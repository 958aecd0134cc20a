"""pg_current_xact_id() in an argument of EXECUTE is not part of the statement's transaction, and does not stop its
retries.
1. An INSERT that has to wait for a key is saved, and pg_xact_status says 'aborted' of the id that it stored and
returned.
2. A one-row UPDATE is saved by itself. If the catalog's owner died while it waited, the id's commit then fails, the
node runs the statement again, and it is applied twice."""

import asyncio
import os
import sys

from lib import cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL") == "1"
ID = "pg_current_xact_id()::text::bigint"
IN_BODY, AS_ARGUMENT = (ID, "0") if CONTROL else ("$1", ID)


async def code(conn, sql):
    try:
        return await conn.one(sql)
    except PgError as e:
        return e.code


async def main():
    with cluster("--memory-mib 512 --row-cache-mib 32") as c:
        a, b = await connect(c, 1), await connect(c, 2)
        await a.q("CREATE TABLE orders (id int PRIMARY KEY, ref int UNIQUE, xid bigint)")
        await a.q(f"PREPARE add (bigint) AS INSERT INTO orders VALUES (1, 1, {IN_BODY}) RETURNING xid")
        await b.q("BEGIN; INSERT INTO orders VALUES (1, 1, 0)")
        added = asyncio.create_task(a.one(f"EXECUTE add ({AS_ARGUMENT})"))
        await asyncio.sleep(0.5)
        await b.q("ROLLBACK")
        xid = await added
        got = await b.one(f"SELECT pg_xact_status({xid})"), await b.q("SELECT * FROM orders")
        bad = verdict("committed", got, got[0] == "committed")

        for n in range(8):
            await a.q(f"CREATE TABLE t{n} (id int PRIMARY KEY, v int, xid bigint); INSERT INTO t{n} VALUES (1, 0, 0)")
            await asyncio.sleep(1)
            owners = {row[0]: int(row[4]) for row in await a.q("SELECT * FROM leasegrid.tablets")}
            if owners[f"t{n}"] != owners["(catalog)"]:
                break
        gateway = next(node for node in c.members if node != owners["(catalog)"])
        a, b = await connect(c, gateway), await connect(c, gateway)
        await a.q(f"PREPARE bump (bigint) AS UPDATE t{n} SET v = v + 1, xid = {IN_BODY} WHERE id = 1 RETURNING v")
        await b.q(f"SELECT lease_acquire('t{n}', 1, ttl => '1 min')")
        bumped = asyncio.create_task(code(a, f"EXECUTE bump ({AS_ARGUMENT})"))
        await asyncio.sleep(0.5)
        c.kill(owners["(catalog)"])
        await asyncio.sleep(3)
        await b.q("SELECT lease_release()")
        got = await bumped, await b.one(f"SELECT v FROM t{n}")
        return bad | verdict(
            "v is 1, or 40001 and v is 0", f"answer {got[0]}, v is {got[1]}", got in [("1", "1"), ("40001", "0")]
        )


sys.exit(asyncio.run(main()))
