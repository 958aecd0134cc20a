"""A cursor joins two tables and locks the rows of one. Another client updates the other table's row; then the first acquires that row's
lease and fetches. It must get the new value or 40001. The same for a cursor that calls lease_renew(), or nextval() in WITH. The
control leaves out the lock and the calls."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def attempt(conn, sql):
    try:
        return await conn.q(sql)
    except PgError as error:
        return error.code


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        a, b = await connect(c, 1), await connect(c, 2)
        await a.q("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)")
        await a.q("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1); CREATE SEQUENCE s")
        join, stale = "SELECT n FROM jobs JOIN t USING (id)", []
        queries = [
            f"{join} FOR UPDATE OF jobs",
            "WITH own AS (SELECT id FROM jobs FOR UPDATE) SELECT n FROM own JOIN t USING (id)",
            "WITH run AS (SELECT nextval('s') AS number) SELECT n, number FROM t, run",
            "SELECT n, lease_renew() FROM t",
        ]
        for query in [join] if CONTROL else queries:
            await a.q(f"BEGIN; DECLARE c CURSOR FOR {query}")
            saved = await b.one("UPDATE t SET n = n + 1 RETURNING n")
            await a.q("SELECT lease_acquire('t', 1, ttl => '1 min')")
            fetched = await attempt(a, "FETCH c")
            if fetched != "40001" and fetched[0][0] != saved:
                stale.append((query, fetched[0][0], saved))
            await a.q("ROLLBACK")
            await a.q("SELECT lease_release()")
        return verdict("the saved value or 40001", f"(query, fetched, saved) = {stale}", not stale)


sys.exit(asyncio.run(main()))
