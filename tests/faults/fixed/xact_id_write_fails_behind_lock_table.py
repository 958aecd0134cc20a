"""At READ COMMITTED, with no fault, a write that calls pg_current_xact_id() fails with 40001 if it waited behind
LOCK TABLE, even a SHARE lock whose holder wrote nothing. 07e257a and PostgreSQL save it. The control leaves out the
call."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        a, b, got = await connect(c, 1), await connect(c, 2), []
        await a.q("CREATE TABLE t (id int PRIMARY KEY, u int UNIQUE, x text); INSERT INTO t VALUES (0, 0)")
        call = "'x'" if CONTROL else "pg_current_xact_id()::text"
        for i, lock in enumerate(["LOCK TABLE t; UPDATE t SET x = 1 WHERE id = 0", "LOCK TABLE t IN SHARE MODE"], 1):
            await a.q("BEGIN; " + lock)
            waiting = asyncio.create_task(b.q(f"INSERT INTO t VALUES ({i}, {i}, {call})"))
            await asyncio.sleep(0.5)
            await a.q("COMMIT")
            try:
                await waiting
                got.append("ok")
            except PgError as e:
                got.append(e.code)
        return verdict(["ok", "ok"], got, got == ["ok", "ok"])


sys.exit(asyncio.run(main()))
