"""An acquire of several rows that is cancelled just as it is granted fails with 57014 and keeps all its leases. It
has no request_id. With attach => false the client never learns the tokens, so the rows stay taken for the whole
term. Here statement_timeout is set to about the time that the statement takes."""

import asyncio
import os
import random
import sys
import time

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
TERMS = "ttl => '1 hour', attach => false"
ACQUIRE = (
    f"SELECT lease_acquire_range('t', 1, 601, {TERMS})"
    if CONTROL
    else f"SELECT id, lease_acquire('t', id, {TERMS}) FROM t WHERE id BETWEEN 1 AND 600"
)
EXPLICIT = "SELECT count(*) FROM leasegrid.leases WHERE expires_in_ms > 60000"


async def main():
    with shared_cluster("--memory-mib 512 --row-cache-mib 32") as c:
        client, other = await connect(c, 1), await connect(c, 2)
        await client.q("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 600)")
        limit, cancelled, end = 10, 0, time.monotonic() + 25
        while time.monotonic() < end:
            try:
                await client.q(
                    f"SET LOCAL statement_timeout = {max(1, round(limit * random.uniform(0.8, 1.2)))}; {ACQUIRE}"
                )
                limit *= 0.9
            except PgError as e:
                assert e.code == "57014", e
                limit, cancelled = limit * 1.1, cancelled + 1
                for _ in range(40):
                    await asyncio.sleep(0.05)
                    if (left := await other.one(EXPLICIT)) == "0":
                        break
                else:
                    return verdict(
                        "no lease after 57014",
                        f"{left} leases, 2 s after the error of cancelled try {cancelled}",
                        False,
                    )
            await other.q("SELECT lease_revoke_range('t', 1, 601)")
        return verdict("no lease after 57014", f"none after {cancelled} cancelled tries", True)


sys.exit(asyncio.run(main()))
