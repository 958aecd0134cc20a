"""A role with no privileges at all can take the lease on the whole catalog and keep it: DDL takes it before any
privilege is checked, and neither a no-op nor a refusal inside a savepoint gives it back. Every REVOKE, DROP ROLE,
password change and CREATE TABLE in the cluster then waits, also the ALTER ROLE .. NOLOGIN that would shut that role
out. In PostgreSQL none of these waits."""

import asyncio
import os
import sys

import psycopg
from lib import ask, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 32", 6) as c:
        await ask(
            c,
            1,
            "CREATE TABLE t (id int PRIMARY KEY); CREATE USER guest PASSWORD 'pw'; CREATE USER other; GRANT SELECT ON t TO other",
        )
        blocked = []
        for steps in (["DROP TABLE IF EXISTS nothing"], ["SAVEPOINT a", "DROP TABLE t", "ROLLBACK TO a"]):
            guest = psycopg.connect(
                host="127.0.0.1", port=c.addr(2)[1], user="guest", password="pw", dbname="leasegrid", autocommit=True
            )
            for sql in ["SET idle_in_transaction_session_timeout = 0", "BEGIN"] + (["SELECT 1"] if CONTROL else steps):
                try:
                    guest.execute(sql)
                except psycopg.Error as refusal:
                    print(sql, "=>", refusal)
            for sql in ("REVOKE SELECT ON t FROM other", "ALTER ROLE guest NOLOGIN; ALTER ROLE guest LOGIN"):
                answer = await ask(c, 1, "SET lock_timeout = '4s'; " + sql)
                blocked += [f"{sql}: {answer}"] * isinstance(answer, str)
            guest.close()
        return verdict("the superuser's statements succeed", blocked, not blocked)


sys.exit(asyncio.run(main()))
