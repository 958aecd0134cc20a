"""CREATE TABLE AS gives a column a domain that refuses the NULLs of its own query, so the table cannot be filled
again. In the control every row has a match."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

CONTROL = bool(os.environ.get("CONTROL"))


async def outcome(conn, sql):
    try:
        await conn.q(sql)
        return "ok"
    except PgError as e:
        return str(e)


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        app, failed = await connect(c, 1), {}
        await app.q("CREATE DOMAIN needed int NOT NULL; CREATE DOMAIN checked int CHECK (VALUE IS NOT NULL)")
        await app.q("CREATE TABLE l (i int); CREATE TABLE r (i int, x needed, y checked)")
        await app.q(f"INSERT INTO l VALUES ({1 if CONTROL else 2}); INSERT INTO r VALUES (1, 1, 1)")
        queries = [
            "SELECT (SELECT x FROM r WHERE r.i = l.i) FROM l",
            "SELECT y FROM l LEFT JOIN r USING (i)",
            "SELECT x FROM l LEFT JOIN (TABLE r UNION ALL TABLE r) w USING (i)",
        ]
        for n, query in enumerate(queries):
            await app.q(f"CREATE TABLE copy{n} AS {query}")
            if (got := await outcome(app, f"INSERT INTO copy{n} {query}")) != "ok":
                failed[query] = got
        return verdict("each copy takes its query's rows again", failed, not failed)


sys.exit(asyncio.run(main()))
