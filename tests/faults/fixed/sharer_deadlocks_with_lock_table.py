"""A transaction has a row in the last of a table's tablets, and a lock on the whole table waits for it. It can still
write in the first tablet, or write no row at all, and both commit, as in PostgreSQL. The control does not write."""

import asyncio
import os
import sys

from lib import ask, cluster, connect, verdict

CASES = [
    ("SHARE", "LOCK TABLE t", "DELETE FROM t WHERE v = 7"),
    ("SHARE", "LOCK TABLE t IN EXCLUSIVE MODE", "UPDATE t SET v = 1 WHERE k = 1"),
    ("UPDATE", "LOCK TABLE t IN SHARE MODE", "UPDATE t SET v = 2 WHERE k <= 2000"),
    ("SHARE", "ALTER TABLE t ADD COLUMN w int", "DELETE FROM t WHERE v = 7"),
    ("UPDATE", "TRUNCATE t", "INSERT INTO t VALUES (0)"),
]


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16 --split-kib 64", 6) as c:
        await ask(c, 1, "CREATE TABLE t (k int PRIMARY KEY, v int, pad text)")
        await ask(c, 1, "INSERT INTO t SELECT i, 0, repeat(md5(i::text), 10) FROM generate_series(1, 2000) i")
        async with asyncio.timeout(60):
            while len(await ask(c, 1, "SELECT id FROM leasegrid.tablets WHERE table_name = 't'")) < 2:
                await asyncio.sleep(0.5)
        await asyncio.sleep(3)
        db, watcher, got = await connect(c, 1), await connect(c, 3), []
        for first, whole, write in CASES:
            await db.q(f"BEGIN; SELECT k FROM t WHERE k = 2000 FOR {first}")
            lock = asyncio.create_task(ask(c, 2, f"BEGIN; {whole}; COMMIT"))
            while not await watcher.q("SELECT FROM leasegrid.leases WHERE table_name = 't' AND token IS NULL"):
                assert not lock.done(), "the lock was meant to wait"
                await asyncio.sleep(0.05)
            await asyncio.sleep(0.5)
            rest = "COMMIT" if os.environ.get("CONTROL") else f"{write}; COMMIT"
            got += [str(answer) for answer in await asyncio.gather(db.q(rest), lock, return_exceptions=True)]
        return verdict("all commit", got, set(got) == {"[]"})


sys.exit(asyncio.run(main()))
