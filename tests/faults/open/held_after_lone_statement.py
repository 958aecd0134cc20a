"""A statement outside a transaction block that locks rows and writes none, such as a conditional UPDATE that
matches nothing, returns before its rows are free. Now and then the same client's next NOWAIT fails with 55P03,
though that statement has committed and nobody else is connected. Between BEGIN and COMMIT it never does."""

import asyncio
import os
import sys
import time

from lib import cluster, connect, verdict
from pg import PgError

UPDATE = "UPDATE t SET v = 1 WHERE id IN (1, 2) AND v = 77"
if os.environ.get("CONTROL") == "1":
    UPDATE = f"BEGIN; {UPDATE}; COMMIT"


async def main():
    with cluster("--memory-mib 512 --row-cache-mib 32 --threads 2") as c:
        conns = [await connect(c, node) for node in c.members]
        await conns[0].q("CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0), (2, 0)")
        tries, held, end = 0, 0, time.monotonic() + 25
        while time.monotonic() < end and held < 3:
            conn, tries = conns[tries % 8], tries + 1
            await conn.q(UPDATE)
            try:
                await conn.q("BEGIN; SELECT * FROM t WHERE id = 1 FOR UPDATE NOWAIT; COMMIT")
            except PgError as e:
                assert e.code == "55P03", e
                held += 1
                await conn.q("ROLLBACK")
                await asyncio.sleep(0.5)
        return verdict("no 55P03", f"{held} in {tries} tries", not held)


sys.exit(asyncio.run(main()))
