"""One transaction inserts an order and then counts it in its customer. In between, another asks for that customer
FOR UPDATE with a condition that is false, and then without it. Both must commit, as in PostgreSQL and 0.4.0. The
control leaves out the statement that finds nothing."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

LOCK = "SELECT * FROM customers WHERE id = 1 {} FOR UPDATE;"
IDLE = "" if os.environ.get("CONTROL") == "1" else LOCK.format("AND orders > 9")


async def finish(conn, sql):
    try:
        await conn.q(sql)
        await conn.q("COMMIT")
        return conn.tag
    except PgError as error:
        await conn.q("ROLLBACK")
        return error.code


async def main(c):
    buyer, editor = await connect(c, 1), await connect(c, 2)
    await buyer.q("CREATE TABLE customers (id int PRIMARY KEY, orders int)")
    await buyer.q("CREATE TABLE orders (id int PRIMARY KEY, customer int REFERENCES customers)")
    await buyer.q("INSERT INTO customers VALUES (1, 0)")
    await buyer.q("BEGIN; INSERT INTO orders VALUES (1, 1)")
    await editor.q("BEGIN; SELECT * FROM customers WHERE id = 1")
    edit = asyncio.create_task(finish(editor, IDLE + LOCK.format("")))
    await asyncio.wait([edit], timeout=1)
    async with asyncio.timeout(20):
        got = [await finish(buyer, "UPDATE customers SET orders = orders + 1 WHERE id = 1"), await edit]
    return verdict(["COMMIT"] * 2, got, got == ["COMMIT"] * 2)


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
