"""One transaction deletes a table's old rows, while another client's load of new ones is committing. They share no
primary key and no unique value, so both must commit, as in PostgreSQL. No fault is involved. A third client holds the
load up, only to fix the timing. In the control the delete comes before the load."""

import asyncio
import os
import sys

from lib import ask, cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL") == "1"
# The values of `ref` are all different, and scattered as uuids would be.
INSERT = "INSERT INTO events SELECT g, g::bigint * 7919 % 1000003 FROM generate_series({}, {}) g"
DELETE = "BEGIN; DELETE FROM events WHERE id BETWEEN 1 AND 300000"


async def main(c, before_load):
    purge, third = await connect(c, 1), await connect(c, 3)
    await purge.q("DROP TABLE IF EXISTS events; CREATE TABLE events (id int PRIMARY KEY, ref bigint UNIQUE)")
    await purge.q(INSERT.format(1, 300_000))
    await third.q(f"BEGIN; INSERT INTO events VALUES (900000, {410_000 * 7919 % 1000003})")
    if CONTROL:
        await purge.q(DELETE)
    load = asyncio.create_task(ask(c, 2, before_load + INSERT.format(400_001, 460_000), 90))
    while not load.done() and not await ask(c, 3, "SELECT 1 FROM leasegrid.loads WHERE phase = 'committing'"):
        await asyncio.sleep(0.1)
    await asyncio.sleep(2)
    if not CONTROL:
        await purge.q(DELETE)
    await third.q("ROLLBACK")
    await asyncio.wait([load], timeout=2)
    try:
        purged = await asyncio.wait_for(purge.q("COMMIT"), 60)
    except PgError as e:
        purged = f"ERROR {e}"
    got = {"delete": purged or "committed", "load": await load or "committed"}
    left = await ask(c, 3, "SELECT count(*) FROM events WHERE id > 0")
    return verdict("both commit", (got, left), set(got.values()) == {"committed"} and left == [["60000"]])


# Small segments stand in for a larger table.
with cluster("--segment-kib 256") as c:
    # A transaction with another write cannot just drop all its leases and begin its commit again.
    code = max(asyncio.run(main(c, before)) for before in ("", "INSERT INTO events VALUES (0, -1); "))
sys.exit(code)
