"""A REPEATABLE READ block deletes its rows and loads the same keys again, and must then be able to read them. Another
transaction has loaded other keys since its snapshot. In the control that one inserts a single row."""

import asyncio
import os
import sys

os.environ["LEASEGRID_TEST_SHRINK"] = "1"

from lib import cluster, connect, verdict
from pg import PgError

ROWS, OTHERS = 3000, 1 if os.environ.get("CONTROL") == "1" else 3000


async def main(c):
    block, other = await connect(c, 1), await connect(c, 2)
    await other.q("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 100)")
    await block.q("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    await other.q(f"INSERT INTO t SELECT -g FROM generate_series(1, {OTHERS}) g")
    await block.q("DELETE FROM t WHERE id > 0")
    await block.q("COPY t FROM STDIN", "".join(f"{key}\n" for key in range(1, ROWS + 1)).encode())
    try:
        got = await block.one("SELECT count(*) FROM t")
    except PgError as error:
        got = error.code
    return verdict(ROWS, got, got == str(ROWS))


with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
