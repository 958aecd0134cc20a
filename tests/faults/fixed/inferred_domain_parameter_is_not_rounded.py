"""A parameter whose type is inferred to be a domain is not made a value of it, as a declared one is. So one statement
books 1.24 in a ledger and adds 1.239 to its total, and a string that is too long is cut instead of refused.
The expected answers are PostgreSQL's. CONTROL=1 declares the types."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def main(c):
    conn = await connect(c, 1)
    await conn.q("CREATE DOMAIN price AS numeric(10, 2); CREATE DOMAIN code AS varchar(3)")
    await conn.q("CREATE TABLE ledger (id int PRIMARY KEY, amount price)")
    await conn.q("CREATE TABLE totals (id int PRIMARY KEY, total numeric); INSERT INTO totals VALUES (1, 0)")
    price, code = ("(price)", "(code)") if CONTROL else ("", "")
    book = "WITH entry AS (INSERT INTO ledger VALUES (1, $1)) UPDATE totals SET total = total + $1"
    await conn.q(f"PREPARE book{price} AS {book}")
    await conn.q(f"PREPARE echo{code} AS SELECT $1::code")
    await conn.q("EXECUTE book(1.239)")
    [got] = await conn.q("SELECT amount, total FROM ledger, totals")
    try:
        got.append(await conn.one("EXECUTE echo('abcd')"))
    except PgError as e:
        got.append(e.code)
    expected = ["1.24", "1.24", "22001"]
    return verdict(f"{expected}: the entry, the total, the long string", got, got == expected)


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(asyncio.wait_for(main(c), 80)))
