"""A role that may only read fetches one row of a large sort, and then does nothing. Another role's large query, on another
node, must still end, as in PostgreSQL 18. Ending the idle session after the default 60 s will do. CONTROL=1 closes the cursor."""

import asyncio
import os
import sys

import psycopg
from lib import ask, cluster, connect, verdict

CONTROL = os.environ.get("CONTROL") == "1"


async def main(c):
    admin = await connect(c, 1)
    await admin.q("CREATE TABLE big (id int PRIMARY KEY, t text)")
    await admin.q(
        "INSERT INTO big SELECT g, md5(g::text) || repeat(md5((-g)::text), 4) FROM generate_series(1, 1500000) g"
    )
    await admin.q("CREATE USER analyst PASSWORD 'secret'; GRANT SELECT ON big TO analyst")
    query = "SELECT a.t, b.id FROM big a JOIN big b ON a.t = b.t ORDER BY 1"
    idle = psycopg.connect(c.url(2), user="analyst", password="secret")
    idle.execute(f"DECLARE report CURSOR FOR {query}; FETCH 1 report" + ("; CLOSE report" if CONTROL else ""))
    got = await ask(c, 3, f"BEGIN; DECLARE other CURSOR FOR {query}; FETCH 1 other", 68)
    return verdict("one row", str(got)[:80], isinstance(got, list))


with cluster("--memory-mib 512 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
