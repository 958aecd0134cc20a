"""A key of type timestamptz(3) is rounded when it is stored. A lease on the value that was inserted must be on that row.
CONTROL=1 gives a value that needs no rounding."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

GIVEN = "2024-05-01 10:00:00.123+00" if os.environ.get("CONTROL") else "2024-05-01 10:00:00.123456+00"


async def main(c):
    first, second = await connect(c, 1), await connect(c, 2)
    await first.q("CREATE TABLE slots (dock int, at timestamptz(3), booked_by text, PRIMARY KEY (dock, at))")
    stored = await first.one(f"INSERT INTO slots VALUES (1, '{GIVEN}', NULL) RETURNING at")

    await first.q(f"SELECT lease_acquire('slots', ROW(1, timestamptz '{GIVEN}'), ttl => '3s')")
    doubled = await second.one(f"SELECT lease_try_acquire('slots', ROW(1, timestamptz '{stored}'))") is not None
    await second.q("SELECT lease_release()")

    await asyncio.sleep(4)  # The first lease runs out.
    await second.q(f"SELECT lease_acquire('slots', ROW(1, timestamptz '{GIVEN}'))")
    await second.q("UPDATE slots SET booked_by = 'successor' WHERE dock = 1; SELECT lease_release()")
    try:
        await first.q(f"UPDATE slots SET booked_by = 'stale holder' WHERE dock = 1 AND at = '{stored}'")
        stale = first.tag
    except PgError as error:
        stale = error.code

    got = {
        "second exclusive lease": doubled,
        "stale write": stale,
        "row": await second.one("SELECT booked_by FROM slots"),
    }
    expected = {"second exclusive lease": False, "stale write": "55L01", "row": "successor"}
    return verdict(expected, got, got == expected)


with shared_cluster("--memory-mib 256 --row-cache-mib 16") as c:
    sys.exit(asyncio.run(main(c)))
