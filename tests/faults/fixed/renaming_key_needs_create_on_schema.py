"""A table's owner cannot rename its key constraint without CREATE on the schema. PostgreSQL 18 and 0.4.0 allow it.
CONTROL=1 grants that right."""

import asyncio
import os
import sys

import psycopg
from lib import connect, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def main(c):
    admin = await connect(c, 1)
    await admin.q("CREATE USER app PASSWORD 'x'; CREATE SCHEMA s")
    await admin.q(f"GRANT {'ALL' if CONTROL else 'USAGE'} ON SCHEMA s TO app")
    await admin.q("CREATE TABLE s.t (id int PRIMARY KEY); ALTER TABLE s.t OWNER TO app")
    db = psycopg.connect(c.url(1), user="app", password="x", autocommit=True)
    try:
        got = db.execute("ALTER TABLE s.t RENAME CONSTRAINT t_pkey TO pk").statusmessage
    except psycopg.Error as error:
        got = str(error)
    return verdict("ALTER TABLE", got, got == "ALTER TABLE")


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(asyncio.wait_for(main(c), 120)))
