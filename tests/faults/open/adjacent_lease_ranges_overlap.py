"""Ranges that share only an end, as [a, b) and [b, c) do, must not overlap, also where the key's type rounds b down.
CONTROL=1 uses ends that the types hold exactly."""

import asyncio
import os
import sys

from lib import cluster, connect, verdict
from pg import PgError

TIME, REAL = ("00:00", "0.75") if os.environ.get("CONTROL") else ("12:00:00.3", "0.7")
DAYS = [f"timestamptz '2024-05-0{day} {TIME}'" for day in (1, 3, 5)]
CASES = [("date", DAYS), ("timestamptz(0)", DAYS), ("real", ["0.5", REAL, "1.0"])]


async def main(c):
    first, second, wrong = await connect(c, 1), await connect(c, 2), []
    for number, (ty, (low, middle, high)) in enumerate(CASES):
        table = f"t{number}"
        await first.q(f"CREATE TABLE {table} (k {ty} PRIMARY KEY)")
        await first.q(f"SELECT lease_acquire_range('{table}', {low}, {middle}, ttl => '60s')")
        if await second.one(f"SELECT lease_try_acquire_range('{table}', {middle}, {high})") is None:
            wrong.append(f"{ty}: the next range is taken")
        for conn in (first, second):
            await conn.q("SELECT lease_release()")
        ranges = f"(VALUES ({low}, {middle}), ({middle}, {high})) v(a, b)"
        try:
            await first.q(f"SELECT lease_acquire_range('{table}', a, b) FROM {ranges}")
        except PgError as error:
            wrong.append(f"{ty}: {error}")
    return verdict([], wrong, not wrong)


with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
