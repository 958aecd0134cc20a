"""A transaction can hold leases and stay idle for ever, although the default is to end it after 60 s. It takes a
locking statement that fails part of the way, inside a savepoint: the rows that it did get stay leased and are
renewed, but do not count as held."""

import asyncio
import os
import sys

from lib import ask, cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    with cluster("--memory-mib 512 --row-cache-mib 32") as c:
        idle, other = await connect(c, 1), await connect(c, 2)
        await other.q("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2)")
        if not CONTROL:
            await other.q("BEGIN; SELECT * FROM t WHERE id = 2 FOR UPDATE")
        try:
            await idle.q("BEGIN; SAVEPOINT s; SELECT * FROM t WHERE id IN (1, 2) FOR UPDATE NOWAIT")
        except PgError as e:
            assert e.code == "55P03", e
        await idle.q("ROLLBACK TO s")
        await other.q("ROLLBACK")
        await asyncio.sleep(75)
        got = await ask(c, 3, "SELECT * FROM t WHERE id = 1 FOR UPDATE NOWAIT")
        return verdict("row 1 is free after its holder has been idle for 75 s", got, got == [["1"]])


sys.exit(asyncio.run(main()))
