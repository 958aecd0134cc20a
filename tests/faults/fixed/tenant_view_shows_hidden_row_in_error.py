"""A view keeps each role to its own rows. A tenant's query casts a column, which works for all those rows. As in
PostgreSQL 18, it must not fail on another tenant's value, and print it. CONTROL=1 has a constant in place of current_user."""

import asyncio
import os
import sys

import psycopg
from lib import connect, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def main(c):
    admin = await connect(c, 1)
    await admin.q("CREATE TABLE settings (id int PRIMARY KEY, tenant text, value text)")
    await admin.q("INSERT INTO settings VALUES (1, 'acme', '30'), (2, 'other', 'key-of-the-other-tenant')")
    await admin.q(
        "CREATE VIEW mine AS SELECT * FROM settings WHERE tenant = " + ("'acme'" if CONTROL else "current_user")
    )
    await admin.q("CREATE USER acme PASSWORD 'secret'; GRANT SELECT ON mine TO acme")
    db = psycopg.connect(c.url(2), user="acme", password="secret")
    try:
        got = db.execute("SELECT id FROM mine WHERE value::int > 10").fetchall()
    except psycopg.Error as error:
        got = str(error)
    return verdict([(1,)], got, got == [(1,)])


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(asyncio.wait_for(main(c), 80)))
