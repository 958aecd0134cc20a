"""A child refers to one parent table twice, ON UPDATE CASCADE, once by its own primary key. Closing a gap in their
numbers must succeed, as in PostgreSQL. CONTROL=1 leaves the second reference NULL."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

BOSS, BOSS_AFTER = ("NULL", None) if os.environ.get("CONTROL") else ("2", "1")


async def main(c):
    conn = await connect(c, 1)
    await conn.q("CREATE TABLE people (id int PRIMARY KEY)")
    await conn.q(
        "CREATE TABLE staff (id int PRIMARY KEY REFERENCES people ON UPDATE CASCADE,"
        " boss int REFERENCES people ON UPDATE CASCADE)"
    )
    await conn.q("INSERT INTO people VALUES (2), (3), (4)")
    await conn.q(f"INSERT INTO staff VALUES (3, {BOSS}), (4, NULL)")
    try:
        await conn.q("UPDATE people SET id = id - 1")
        got = await conn.q("SELECT * FROM staff ORDER BY id")
    except PgError as error:
        got = str(error)
    return verdict(expected := [["2", BOSS_AFTER], ["3", None]], got, got == expected)


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
