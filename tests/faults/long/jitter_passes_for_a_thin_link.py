"""On links of 1 Gbit/s whose delay varies by up to 30 ms, a few hundred kB of rows are saved in seconds. Needs root, for
`leasegrid lab`."""

import asyncio
import sys
import time

from lib import verdict
from pg import PgError
from renewals import CONTROL, connect_in_lab, in_lab

LIMIT = 45


async def main():
    admin, times = await connect_in_lab(1), []
    await admin.q("CREATE TABLE notes (k int PRIMARY KEY, v text)")
    try:
        async with asyncio.timeout(LIMIT):
            for first in range(0, 600, 200):
                began = time.monotonic()
                keys = f"generate_series({first + 1}, {first + 200}) AS k"
                await admin.q(f"INSERT INTO notes SELECT k, repeat(md5(k::text), 32) FROM {keys}")
                times.append(f"{time.monotonic() - began:.1f} s")
    except (PgError, TimeoutError) as e:
        return verdict(f"three inserts of 200 kB within {LIMIT} s", [*times, repr(e)], False)
    return verdict(f"three inserts of 200 kB within {LIMIT} s", times, True)


sys.exit(in_lab(main, "--rtt", "10ms", "--jitter", "0ms" if CONTROL else "30ms"))
