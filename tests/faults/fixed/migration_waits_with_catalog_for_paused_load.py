"""A lone COPY of many rows stalls. A migration that already has the catalog then alters its table, and so holds up a
CREATE TABLE in another database without limit. With CONTROL=1 the ALTER is its first statement."""

import asyncio
import contextlib
import os
import sys

import psycopg
from lib import ask, cluster, connect, verdict

CONTROL = os.environ.get("CONTROL") == "1"


async def main(c):
    admin = await connect(c, 1)
    await admin.q("CREATE USER loader PASSWORD 'secret'")
    await admin.q("CREATE DATABASE staging OWNER loader")
    loader = psycopg.connect(c.url(2), user="loader", password="secret", dbname="staging", autocommit=True)
    loader.execute("CREATE TABLE inbox (id int)")
    loader.execute("SET idle_in_transaction_session_timeout = '5s'")
    first = "" if CONTROL else "CREATE TABLE first (id int); "
    with contextlib.suppress(psycopg.Error), loader.cursor().copy("COPY inbox FROM STDIN") as copy:
        copy.write("1\n" * 1_000_000)
        await asyncio.sleep(3)
        migration = asyncio.create_task(admin.q(first + "ALTER TABLE staging.public.inbox ADD n int"))
        await asyncio.sleep(1)
        got = await ask(c, 3, "CREATE TABLE unrelated (id int PRIMARY KEY)", 15)
        migration.cancel()
    return verdict("the table is made", got, got == [])


with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(asyncio.wait_for(main(c), 80)))
