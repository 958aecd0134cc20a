"""A role that may write one table leases all that it reads at SERIALIZABLE, and may turn its own idle timeout off. So
it can hold up the writers of a table that it may only read, for as long as it likes. In the control it may write
nothing."""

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
        await admin.q("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)")
        await admin.q("CREATE TABLE notes (id int PRIMARY KEY); CREATE USER clerk PASSWORD 'pw'")
        await admin.q(f"GRANT SELECT ON t TO clerk; GRANT {'SELECT' if CONTROL else 'INSERT'} ON notes TO clerk")
        clerk = psycopg.connect(
            host="127.0.0.1", port=c.addr(2)[1], user="clerk", password="pw", dbname="leasegrid", autocommit=True
        )
        clerk.execute("SET idle_in_transaction_session_timeout = 0")
        clerk.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
        clerk.execute("SELECT count(*) FROM t")
        got = await ask(c, 1, "SET lock_timeout = '4s'; UPDATE t SET n = 1 WHERE id = 1")
        return verdict("saved", got or "saved", not got)


sys.exit(asyncio.run(main()))
