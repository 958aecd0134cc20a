"""An ordinary role empties its own table and begins a COPY, whose source stalls. A CREATE TABLE in another database must
still end, as in PostgreSQL 18. Ending the stalled session at its idle timeout will do. CONTROL=1 has no TRUNCATE."""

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
    loader.execute("BEGIN" + ("" if CONTROL else "; TRUNCATE inbox"))
    with contextlib.suppress(psycopg.Error), loader.cursor().copy("COPY inbox FROM STDIN") as copy:
        copy.write("1\n")
        got = await ask(c, 3, "CREATE TABLE unrelated (id int PRIMARY KEY)", 70)
    return verdict("the table is made", got, got == [])


with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(asyncio.wait_for(main(c), 80)))
