"""A migration drops a table with a serial key, and then waits for a writer of a view. That writer goes first, parts
the sequence from the table to keep it, and commits. The two clash, so one must fail. But the migration commits too,
and drops the sequence. In the control the writer also makes a table whose default calls it."""

import asyncio
import os
import sys

from lib import ask, connect, verdict
from shared import shared_cluster

USE = "CREATE TABLE bills (id int DEFAULT nextval('old_id_seq'));" if os.environ.get("CONTROL") == "1" else ""


async def main(c):
    migration, writer = await connect(c, 1), await connect(c, 2)
    await writer.q("CREATE TABLE t (id int); CREATE VIEW v AS SELECT 1 AS id; CREATE TABLE old (id serial)")
    await writer.q("BEGIN; INSERT INTO t SELECT * FROM v")
    await migration.q("BEGIN; DROP TABLE old")
    change = asyncio.create_task(migration.q("CREATE OR REPLACE VIEW v AS SELECT 2 AS id; COMMIT"))
    await asyncio.sleep(0.5)
    keep = f"ALTER SEQUENCE old_id_seq OWNED BY NONE; {USE} COMMIT"
    got = [end or "committed" for end in await asyncio.gather(change, writer.q(keep), return_exceptions=True)]
    print("its next value:", await ask(c, 3, "SELECT nextval('old_id_seq')"))
    return verdict("one of them fails", got, got.count("committed") == 1)


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(asyncio.wait_for(main(c), 60)))
