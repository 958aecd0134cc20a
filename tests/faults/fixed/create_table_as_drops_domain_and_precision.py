"""A table made by CREATE TABLE AS keeps a time's precision, as in PostgreSQL 18. A domain's column gets the base type,
with its scale and none of its rules. CONTROL=1 makes it with LIKE, which keeps the domains."""

import asyncio
import os
import sys

from lib import cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL") == "1"


async def say(conn, sql):
    """The rows, or the SQLSTATE."""
    try:
        return await conn.q(sql)
    except PgError as error:
        return error.code


async def main(c):
    conn = await connect(c, 1)
    await conn.q("CREATE DOMAIN price AS numeric(10, 2) NOT NULL CHECK (VALUE >= 0)")
    await conn.q("CREATE DOMAIN currency AS text DEFAULT 'EUR'")
    await conn.q("CREATE TABLE sales (net price, unit currency, at timestamp(0))")
    cases = [
        ("net", "-1", "23514" if CONTROL else [["-1.00"]]),
        ("net", "NULL", "23502" if CONTROL else [[None]]),
        ("unit", "DEFAULT", [["EUR" if CONTROL else None]]),
        ("at", "'2027-01-01 10:00:00.7'", [["2027-01-01 10:00:01"]]),
    ]
    made = await say(conn, "CREATE TABLE copy " + ("(LIKE sales)" if CONTROL else "AS SELECT * FROM sales"))
    if made == "0A000":
        return verdict("the same rules, or a refusal", made, True)
    got = []
    for column, value, _ in cases:
        row = {"net": "1", column: value}
        got.append(
            await say(conn, f"INSERT INTO copy ({','.join(row)}) VALUES ({','.join(row.values())}) RETURNING {column}")
        )
    expected = [right for _, _, right in cases]
    return verdict(expected, got, got == expected)


with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(asyncio.wait_for(main(c), 80)))
