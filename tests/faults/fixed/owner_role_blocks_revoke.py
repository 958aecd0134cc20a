"""A role that may create tables holds the lease on the whole catalog from its first CREATE TABLE until its
transaction ends, and may turn its own idle timeout off. Every REVOKE waits meanwhile, as does the ALTER ROLE that
would shut it out. In PostgreSQL neither waits. In the control its transaction only reads."""

import asyncio
import os
import sys

import psycopg
from lib import ask, connect, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        admin = await connect(c, 1)
        await admin.q("CREATE TABLE t (id int PRIMARY KEY); CREATE USER maker PASSWORD 'pw'; CREATE USER other")
        await admin.q("GRANT CREATE ON SCHEMA public TO maker; GRANT SELECT ON t TO other")
        maker = psycopg.connect(
            host="127.0.0.1", port=c.addr(2)[1], user="maker", password="pw", dbname="leasegrid", autocommit=True
        )
        maker.execute("SET idle_in_transaction_session_timeout = 0")
        maker.execute("BEGIN")
        maker.execute("SELECT 1" if CONTROL else "CREATE TABLE mine (id int PRIMARY KEY)")
        blocked = []
        for sql in ("REVOKE SELECT ON t FROM other", "ALTER ROLE maker NOLOGIN"):
            if answer := await ask(c, 1, "SET lock_timeout = '4s'; " + sql):
                blocked.append(f"{sql}: {answer}")
        return verdict("the superuser's statements succeed", blocked, not blocked)


sys.exit(asyncio.run(main()))
