"""A statement releases a lease and writes its row through a function. The release comes first in the select list, so it
takes effect at once and lifts the fence. A holder whose lease has run out then overwrites its successor's update.
The same release in an UPDATE waits for the commit, and the write fails with 55L01.

CONTROL=1 writes with that UPDATE."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
SCHEMA = """
CREATE TABLE stock (id int PRIMARY KEY, n int);
INSERT INTO stock VALUES (1, 0);
CREATE FUNCTION store(item int, amount int) RETURNS void LANGUAGE sql AS 'UPDATE stock SET n = amount WHERE id = item'
"""
WRITE = (
    "WITH done AS (SELECT lease_release()) UPDATE stock SET n = {} FROM done WHERE id = 1"
    if CONTROL
    else "SELECT lease_release(), store(1, {})"
)


async def outcome(conn, sql):
    try:
        await conn.q(sql)
        return conn.tag
    except PgError as error:
        return error.code


async def main(c):
    stale, successor = await connect(c, 1), await connect(c, 2)
    await successor.q(SCHEMA)
    seen = int((await stale.q("SELECT lease_acquire('stock', 1); SELECT n FROM stock WHERE id = 1"))[1][0])
    # This waits until the first lease has run out.
    await successor.q("SELECT lease_acquire('stock', 1, wait => '60s')")
    await successor.q("UPDATE stock SET n = n + 100 WHERE id = 1 RETURNING lease_release()")
    got = (await outcome(stale, WRITE.format(seen + 1)), await successor.one("SELECT n FROM stock"))
    return verdict("('55L01', '100')", got, got[1] == "100")


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
