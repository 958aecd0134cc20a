"""A retry finds a lease again by its request_id and reads the row in the same statement. That read must take the lease
over, so that the first try's late write is refused. Otherwise both save, and one addition is lost. The control reads in
a second statement."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

ACQUIRE = "lease_acquire('t', {k}, ttl => '1 min', request_id => 'job {k}')"
TAKE = f"SELECT n, {ACQUIRE} FROM t WHERE k = {{k}}"
if os.environ.get("CONTROL") == "1":
    TAKE = f"SELECT {ACQUIRE}; SELECT n FROM t WHERE k = {{k}}"


async def add(db, seen):
    try:
        await db.q(f"UPDATE t SET n = {seen + 1} WHERE k = 1")
        return 1
    except PgError as error:
        assert error.code in ("55L01", "40001"), error
        return 0


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16 --threads 1", 6) as c:
        tries = [await connect(c, 1), await connect(c, 2)]
        await tries[0].q("CREATE TABLE t (k int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)")
        seen = [int((await db.q(TAKE.format(k=1)))[-1][0]) for db in tries]
        saved = [await add(db, n) for db, n in zip(tries, seen, strict=True)]
        n = int(await (await connect(c, 3)).one("SELECT n FROM t"))
        return verdict("as many additions as were acknowledged", f"{n} after {sum(saved)}", n == sum(saved))


sys.exit(asyncio.run(main()))
