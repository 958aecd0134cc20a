"""A multi-row INSERT draws the values of all its rows before it computes any RETURNING. So currval() and lastval()
give one value for all rows, where PostgreSQL gives each row's own."""

import asyncio
import os
import sys

from lib import cluster, connect, verdict

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        conn = await connect(c, 1)
        await conn.q("CREATE TABLE t (id serial PRIMARY KEY, v int)")
        insert = "INSERT INTO t (v) VALUES %s RETURNING id, currval('t_id_seq'), lastval()"
        got = [
            row
            for values in (["(1)", "(2)", "(3)"] if CONTROL else ["(1), (2), (3)"])
            for row in await conn.q(insert % values)
        ]
        expected = [[str(n)] * 3 for n in (1, 2, 3)]
        return verdict(f"{expected}, as in PostgreSQL", got, got == expected)


sys.exit(asyncio.run(main()))
