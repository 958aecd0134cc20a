"""At REPEATABLE READ, an ALTER TABLE that spends a second between its lock and its copy leaves a table whose reads fail with
40001, though nobody has written. A reader of the index holds it up here. In the control that reader ends first."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster


async def main(c):
    owner, reader = await connect(c, 1), await connect(c, 2)
    await owner.q("CREATE TABLE t (id int PRIMARY KEY, n int, m int); CREATE INDEX ON t (m)")
    await owner.q("INSERT INTO t SELECT g, 1, g FROM generate_series(1, 500) g")
    await reader.q("BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT id FROM t WHERE m = 0")
    await owner.q("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM t")
    alter = asyncio.create_task(owner.q("ALTER TABLE t ALTER n TYPE numeric"))
    await asyncio.sleep(0 if os.environ.get("CONTROL") == "1" else 3)
    assert not alter.done(), "the reader does not hold it up"
    await reader.q("COMMIT")
    await alter
    try:
        got = await owner.q("SELECT sum(n) FROM t")
    except PgError as error:
        got = str(error)
    await owner.q("ROLLBACK")
    return verdict("a sum of 500", got, got == [["500"]])


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
