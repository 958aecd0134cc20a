"""A connection takes a range lease with a `request_id`, fills the range in a transaction, and acquires it again under
that name. It must get the same token. After an insert that is large enough for a load, it gets 55000 instead, and
its transaction is rolled back. CONTROL=1 inserts 100 rows."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

ROWS = 100 if os.environ.get("CONTROL") == "1" else 400_000
ACQUIRE = "SELECT lease_acquire_range('t', 0, 1000000, request_id => 'job', ttl => '5min')"


async def main(c):
    conn = await connect(c, 1)
    await conn.q("CREATE TABLE t (k int PRIMARY KEY, v text)")
    token = await conn.one(ACQUIRE)
    await conn.q("BEGIN")
    await conn.q(f"INSERT INTO t SELECT g, md5(g::text) FROM generate_series(1, {ROWS}) g")
    try:
        again = await conn.one(ACQUIRE)
    except PgError as e:
        again = str(e)
    await conn.q("COMMIT")
    expected, got = [token, str(ROWS)], [again, await conn.one("SELECT count(*) FROM t")]
    return verdict(f"{expected}: the token, the rows", got, got == expected)


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(asyncio.wait_for(main(c), 80)))
