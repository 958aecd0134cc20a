"""A migration adds a check to a domain, and then waits for a writer of a view. That writer goes first, makes a table
of a second domain that is built on the first, and stores a value that breaks the check. One of them must fail, but both
commit. In the control the table has the first domain itself."""

import asyncio
import os
import sys

from lib import ask, connect, verdict
from shared import shared_cluster

DOMAIN = "amount" if os.environ.get("CONTROL") == "1" else "price"


async def main(c):
    migration, writer = await connect(c, 1), await connect(c, 2)
    await writer.q("CREATE TABLE t (id int); CREATE VIEW v AS SELECT 1 AS id")
    await writer.q("CREATE DOMAIN amount AS int; CREATE DOMAIN price AS amount")
    await writer.q("BEGIN; INSERT INTO t SELECT * FROM v")
    await migration.q("BEGIN; ALTER DOMAIN amount ADD CHECK (VALUE > 0)")
    change = asyncio.create_task(migration.q("CREATE OR REPLACE VIEW v AS SELECT 2 AS id; COMMIT"))
    await asyncio.sleep(0.5)
    write = writer.q(f"CREATE TABLE items (cost {DOMAIN}); INSERT INTO items VALUES (-1); COMMIT")
    got = [end or "committed" for end in await asyncio.gather(change, write, return_exceptions=True)]
    print("stored:", await ask(c, 3, "TABLE items"))
    print("storing it again:", await ask(c, 3, "INSERT INTO items VALUES (-1)"))
    return verdict("one of them fails", got, got.count("committed") == 1)


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(asyncio.wait_for(main(c), 60)))
