"""RowDescription gives 0 for every column's table and position. So JDBC's ResultSetMetaData says that a serial
primary key is not auto-increment, has no table and may be NULL, and ResultSet.updateRow() fails with 42601, as the
driver writes an empty column name."""

import asyncio
import os
import sys

from lib import connect, verdict
from shared import shared_cluster

# Each query has one column, with the relation and number that PostgreSQL 18 gives it.
COMPUTED = {"SELECT id + 1 FROM t": (None, 0), "SELECT id FROM t UNION ALL SELECT id FROM t": (None, 0)}
PASSED_ON = {
    "SELECT id FROM t": ("t", 1),
    "SELECT name AS other FROM t ORDER BY id": ("t", 3),
    "SELECT name FROM t GROUP BY name": ("t", 3),
    "SELECT s.name FROM (SELECT * FROM t) s JOIN v USING (id)": ("t", 3),
    "WITH w AS (SELECT name FROM t) SELECT * FROM w": ("t", 3),
    "SELECT id FROM v": ("v", 2),
    "INSERT INTO t DEFAULT VALUES RETURNING name": ("t", 3),
    "DELETE FROM t RETURNING id": ("t", 1),
    "BEGIN; DECLARE k CURSOR FOR SELECT name FROM t; FETCH k; ROLLBACK": ("t", 3),
}


async def origin(conn, sql):
    conn.send(sql)
    while (message := await conn._next())[0] != b"Z":
        if message[0] == b"T":
            field = message[1][2:].split(b"\0", 1)[1]
    return int.from_bytes(field[:4], "big"), int.from_bytes(field[4:6], "big")


async def main():
    with shared_cluster("--memory-mib 512 --row-cache-mib 32", 6) as c:
        conn = await connect(c, 1)
        await conn.q("CREATE TABLE t (id serial PRIMARY KEY, gone int, name text); ALTER TABLE t DROP gone")
        await conn.q("CREATE VIEW v AS SELECT 1 AS one, id FROM t")
        names = {int(oid): name for oid, name in await conn.q("SELECT oid, relname FROM pg_class")}
        cases, got = COMPUTED if os.environ.get("CONTROL") else COMPUTED | PASSED_ON, []
        for sql in cases:
            relation, number = await origin(conn, sql)
            got.append((names.get(relation), number))
        return verdict(list(cases.values()), got, got == list(cases.values()))


sys.exit(asyncio.run(main()))
