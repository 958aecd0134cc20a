"""A cursor reads a table through a function. Its connection then acquires a row that has been written since, and the next
FETCH gives the old value where it should give 40001. The holder writes back from that, and an update is lost.

CONTROL=1 has the cursor read the table itself."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
SOURCE = "stock ORDER BY id" if CONTROL else "all_stock()"
SCHEMA = """
CREATE TABLE stock (id int PRIMARY KEY, n int);
INSERT INTO stock VALUES (1, 0);
CREATE FUNCTION all_stock() RETURNS SETOF stock STABLE LANGUAGE sql AS 'SELECT * FROM stock ORDER BY id'
"""


async def main(c):
    holder, other = await connect(c, 1), await connect(c, 2)
    await other.q(SCHEMA)
    await holder.q(f"BEGIN; DECLARE items CURSOR FOR SELECT n FROM {SOURCE}")
    await other.q("UPDATE stock SET n = n + 100 WHERE id = 1")
    await holder.q("SELECT lease_acquire('stock', 1, ttl => '60s')")
    try:
        seen = int(await holder.one("FETCH 1 FROM items"))
        await holder.q(f"UPDATE stock SET n = {seen + 1} WHERE id = 1; COMMIT")
    except PgError as error:
        seen = error.code
    saved = await other.one("SELECT n FROM stock")
    return verdict("40001, and 100 in the row", f"{seen}, and {saved} in the row", int(saved) >= 100)


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
