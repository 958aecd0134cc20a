"""A connection uses a pooled lease in two transactions, and another user writes between them. A held cursor must then show that
write, or give 40001. In the control the first transaction fetches without the lease."""

import asyncio
import os
import sys

from lib import cluster, connect, verdict
from pg import PgError


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        a, b = await connect(c, 1), await connect(c, 2)
        await a.q("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0)")
        token = await a.one("SELECT lease_acquire('t', 2, ttl => '1 min', attach => false)")
        use = f"BEGIN; SELECT lease_use('t', 2, {token})"
        await a.q("DECLARE c CURSOR WITH HOLD FOR SELECT n FROM t ORDER BY id")
        await a.q("FETCH c" if os.environ.get("CONTROL") == "1" else f"{use}; FETCH c; COMMIT")
        await b.q(f"{use}; UPDATE t SET n = 5 WHERE id = 2; COMMIT")
        await a.q(use)
        try:
            got = await a.one("FETCH c")
        except PgError as error:
            got = error.code
        return verdict("5 or 40001", got, got in ("5", "40001"))


sys.exit(asyncio.run(main()))
