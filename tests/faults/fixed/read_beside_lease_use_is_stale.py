"""A client takes a lease over and reads its row in one statement, while the earlier user still adds to that row. The
value must include all that the earlier user saved, or the statement must fail with 40001, as one with an acquire does.
Otherwise the client's write under the lease undoes an acknowledged one. The control reads in a second statement."""

import asyncio
import os
import random
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

TAKE = "SELECT n, lease_use('t', {k}, {token}) FROM t WHERE k = {k}"
if os.environ.get("CONTROL") == "1":
    TAKE = "SELECT lease_use('t', {k}, {token}); SELECT n FROM t WHERE k = {k}"


async def add_until_refused(db, k):
    added = 0
    try:
        while True:
            await db.q(f"UPDATE t SET n = n + 1 WHERE k = {k}")
            added += 1
    except PgError as error:
        assert error.code == "55L01", error
    return added


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16 --threads 1", 6) as c:
        first, second, lost = await connect(c, 1), await connect(c, 2), []
        await first.q("CREATE TABLE t (k int PRIMARY KEY, n int); INSERT INTO t SELECT generate_series(1, 100), 0")
        for k in range(1, 101):
            token = await first.one(f"SELECT lease_acquire('t', {k}, ttl => '1 min')")
            adding = asyncio.create_task(add_until_refused(first, k))
            await asyncio.sleep(0.02 + random.random() / 50)
            try:
                n = int((await second.q("BEGIN; " + TAKE.format(k=k, token=token)))[-1][0])
                await second.q(f"UPDATE t SET n = {n + 1} WHERE k = {k}; COMMIT")
                own = 1
            except PgError as error:
                assert error.code == "40001", error
                await second.q("ROLLBACK")
                own = 0
            await second.q(f"SELECT lease_release('t', {k}, {token})")
            saved = await adding + own
            await first.q("SELECT lease_release()")
            if (n := int(await second.one(f"SELECT n FROM t WHERE k = {k}"))) != saved:
                lost.append(f"{saved} additions made {n}")
        return verdict("no addition is lost", f"{len(lost)} of 100 rounds lost one: {lost[:3]}", not lost)


sys.exit(asyncio.run(main()))
