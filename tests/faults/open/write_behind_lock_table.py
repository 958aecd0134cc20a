"""A write that waits behind LOCK TABLE has taken its snapshot and drawn its sequence values before the wait, and
keeps them. PostgreSQL does both after it has the table, which is what LOCK TABLE is used for. So at READ COMMITTED
- INSERT .. WHERE NOT EXISTS inserts a duplicate of what the lock's holder inserted, - an UPDATE finds no row,
though there is one both before and after the holder's transaction, and - LOCK TABLE; ALTER SEQUENCE .. RESTART WITH
max + 1 makes a serial column repeat a value."""

import asyncio
import os
import sys

from lib import cluster, connect, verdict

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        a, b = await connect(c, 1), await connect(c, 2)

        async def case(setup, waiter, holder, check, expected):
            """The waiter is sent while the table is locked. The control sends it after the commit."""
            await a.q("DROP TABLE IF EXISTS t")
            await a.q(setup)
            await a.q("BEGIN; LOCK TABLE t IN EXCLUSIVE MODE")
            if not CONTROL:
                waiting = asyncio.create_task(b.q(waiter))
                await asyncio.sleep(1)
                assert not waiting.done(), "it did not wait"
            rows = []
            for sql in holder:
                rows = await a.q(sql.format(*rows[0]) if "{}" in sql else sql)
            await a.q("COMMIT")
            await (b.q(waiter) if CONTROL else waiting)
            got = await a.q(check)
            print(f"waiter: {waiter} -> {b.tag}")
            return verdict(f"{expected}, as in PostgreSQL", got, got == expected)

        once = "INSERT INTO t SELECT %d, 'ann@x' WHERE NOT EXISTS (SELECT FROM t WHERE email = 'ann@x')"
        bad = await case(
            "CREATE TABLE t (id int PRIMARY KEY, email text)",
            once % 2,
            [once % 1],
            "SELECT * FROM t ORDER BY id",
            [["1", "ann@x"]],
        )
        bad += await case(
            "CREATE TABLE t (id int PRIMARY KEY, k int, n int); INSERT INTO t VALUES (1, 5, 0)",
            "UPDATE t SET n = n + 1 WHERE k = 5",
            ["DELETE FROM t", "INSERT INTO t VALUES (2, 5, 0)"],
            "SELECT * FROM t",
            [["2", "5", "1"]],
        )
        bad += await case(
            "CREATE TABLE t (no serial, v int); INSERT INTO t (v) SELECT generate_series(1, 100)",
            "INSERT INTO t (v) VALUES (0)",
            ["SELECT max(no) + 1 FROM t", "ALTER SEQUENCE t_no_seq RESTART WITH {}"],
            "INSERT INTO t (v) VALUES (0); SELECT no FROM t WHERE no > 100 ORDER BY no",
            [["101"], ["102"]],
        )
        return int(bad > 0)


sys.exit(asyncio.run(main()))
