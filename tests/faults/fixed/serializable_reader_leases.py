"""A role with only SELECT "can neither write nor lease". But at SERIALIZABLE its reads take shared leases, with no
check of privilege, and it may turn its own idle timeout off. So a read-only analyst can stop all writes and lease
grants on a table for as long as it likes."""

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
            "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0); CREATE USER analyst PASSWORD 'pw'; GRANT SELECT ON t TO analyst",
        )
        analyst = psycopg.connect(
            host="127.0.0.1", port=c.addr(2)[1], user="analyst", password="pw", dbname="leasegrid", autocommit=True
        )
        try:
            analyst.execute("SET idle_in_transaction_session_timeout = 0")
            analyst.execute("BEGIN READ ONLY ISOLATION LEVEL " + ("REPEATABLE READ" if CONTROL else "SERIALIZABLE"))
            analyst.execute("SELECT count(*) FROM t")
        except psycopg.Error as refusal:
            print("refused:", refusal)
        leases = await ask(c, 1, "SELECT mode, kind FROM leasegrid.leases WHERE table_name = 't'")
        writes = [
            await ask(c, 1, "SET lock_timeout = '3s'; " + sql)
            for sql in (
                "UPDATE t SET n = 1 WHERE id = 1",
                "INSERT INTO t VALUES (2, 0)",
                "SELECT lease_acquire('t', 3, wait => '3s')",
            )
        ]
        failed = [answer for answer in writes if isinstance(answer, str)]
        return verdict(
            "the analyst holds no lease, and writers go on",
            f"leases {leases}; {len(failed)} of 3 failed: {failed}",
            not failed,
        )


sys.exit(asyncio.run(main()))
