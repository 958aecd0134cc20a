"""A FOR UPDATE cursor is open. Another client inserts a row ahead of it, and makes another match. The cursor's connection
then leases the range with both. Its next FETCH must show them, or get 40001. CONTROL=1 leaves FOR UPDATE out."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

CLAUSE = "" if os.environ.get("CONTROL") else "FOR UPDATE"


async def main(c):
    holder, other = await connect(c, 1), await connect(c, 2)
    await other.q("CREATE TABLE shipments (id int PRIMARY KEY, status text)")
    await other.q("INSERT INTO shipments VALUES (1, 'ready'), (10, 'ready'), (11, 'new')")

    await holder.q(
        f"BEGIN; DECLARE work CURSOR FOR SELECT id FROM shipments WHERE status = 'ready' ORDER BY id {CLAUSE}"
    )
    await holder.q("FETCH 1 work")
    await other.q("UPDATE shipments SET status = 'ready' WHERE id = 11; INSERT INTO shipments VALUES (12, 'ready')")
    await holder.q("SELECT lease_acquire_range('shipments', 10, 20, ttl => '30s')")
    try:
        got = [row[0] for row in await holder.q("FETCH ALL work; COMMIT")]
    except PgError as error:
        got = error.code
    return verdict("['10', '11', '12'], or 40001", got, got in (["10", "11", "12"], "40001"))


with shared_cluster("--memory-mib 256 --row-cache-mib 16") as c:
    sys.exit(asyncio.run(main(c)))
