"""For keys whose types round: a lease covers the row that its value inserts, and a range every row that WHERE finds in it."""

import asyncio
import sys

from lib import connect, verdict
from shared import shared_cluster

NOON, LATE = "timestamp '2024-05-01 12:00:00.6'", "timestamp '2024-05-03 12:00:00.4'"
# A type, and two values that it cannot hold.
CASES = [
    ("numeric(5, 2)", "1.496", "1.704"),
    ("numeric(5, 2)", "1.504", "1.696"),
    ("real", "0.1::float8", "0.7::float8"),
    ("real", "0.7", "0.8"),
    ("date", NOON, LATE),
    ("date", f"{NOON}::timestamptz", f"{LATE}::timestamptz"),
    ("timestamp(0)", NOON, LATE),
    ("whole_second", NOON, LATE),
    ("time(0)", "time '10:00:00.4'", "time '11:00:00.6'"),
]


async def main(c):
    holder, other = await connect(c, 1), await connect(c, 2)
    await holder.q("CREATE DOMAIN whole_second AS timestamptz(0)")
    wrong = []
    for number, (ty, low, high) in enumerate(CASES):
        table = f"t{number}"
        await holder.q(f"CREATE TABLE {table} (k {ty}, id int, PRIMARY KEY (k, id))")
        named = await holder.q(f"INSERT INTO {table} VALUES ({low}, 5) RETURNING *")
        await holder.q(f"INSERT INTO {table} VALUES ({low}, 3), ({low}, 7), ({high}, 3), ({high}, 7)")
        from_start = f"(k, id) >= ({low}, 5) OR (k, id) >= ('{named[0][0]}', 5)"
        between = await holder.q(f"SELECT * FROM {table} WHERE ({from_start}) AND (k, id) < ({high}, 5)")
        for call, covered in [
            (f"lease_acquire('{table}', ROW({low}, 5), ttl => '60s')", named),
            (f"lease_acquire_range('{table}', ROW({low}, 5), ROW({high}, 5), ttl => '60s')", between),
        ]:
            await holder.q(f"SELECT {call}")
            for k, id in await other.q(f"SELECT * FROM {table}"):
                is_held = await other.one(f"SELECT lease_try_acquire('{table}', ROW('{k}', {id}))") is None
                await other.q("SELECT lease_release()")
                if is_held != ([k, id] in covered):
                    wrong.append((ty, call, k, id, is_held))
            await holder.q("SELECT lease_release()")
    await holder.q("DROP DOMAIN whole_second CASCADE")
    return verdict([], wrong, not wrong)


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
