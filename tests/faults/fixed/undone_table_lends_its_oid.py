"""A table whose creation was rolled back leaves its OID to the next one. Results now name each column by that OID and a
number, and pgJDBC remembers, for each connection, what the pair stood for. So it describes the new table's columns as
the undone table's, and `updateRow` saves its value in the wrong column. This client does what that driver does."""

import asyncio
import os
import struct
import sys

from lib import connect, verdict
from shared import shared_cluster


async def base_names(db, known, sql):
    """The columns' names in their table, looked up once for each OID and number."""
    db.send(sql)
    origins = []
    while (message := await db._next())[0] != b"Z":
        rest = message[1][2:] if message[0] == b"T" else b""
        while rest:
            name, rest = rest.split(b"\0", 1)
            origins.append((name.decode(), *struct.unpack("!Ih", rest[:6])))
            rest = rest[18:]
    for _, oid, number in origins:
        if oid and (oid, number) not in known:
            lookup = f"SELECT attname FROM pg_attribute WHERE attrelid = {oid} AND attnum = {number}"
            known[oid, number] = await db.one(lookup)
    return [known.get((oid, number), name) for name, oid, number in origins]


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        db, known = await connect(c, 1), {}
        await db.q("BEGIN; CREATE TABLE draft (id int PRIMARY KEY, stock int, price int)")
        await base_names(db, known, "SELECT * FROM draft")
        await db.q("COMMIT" if os.environ.get("CONTROL") else "ROLLBACK")
        await db.q("CREATE TABLE item (id int PRIMARY KEY, price int, stock int)")
        got, expected = await base_names(db, known, "SELECT * FROM item"), ["id", "price", "stock"]
        return verdict(expected, got, got == expected)


sys.exit(asyncio.run(main()))
