"""On links of 500 kbit/s, a few packets are a long queue. Renewals must keep their p99 under 200 ms while the cluster
saves 100 kB of rows there. Needs root, for `leasegrid lab`."""

import asyncio
import sys

from cluster import cli
from renewals import CONTROL, LAB, connect_in_lab, in_lab, judge


async def main():
    admin = await connect_in_lab(1)
    await admin.q("CREATE TABLE orders (k int PRIMARY KEY); CREATE TABLE notes (k int PRIMARY KEY, v text)")

    async def write():
        await asyncio.sleep(2)
        code, said = await asyncio.to_thread(cli, *LAB, "shape", "--rate", "500kbit")
        assert code == 0, said
        rows = f"SELECT k, repeat(md5(k::text), 32) FROM generate_series(1, {1 if CONTROL else 100}) AS k"
        await asyncio.gather(admin.q(f"INSERT INTO notes {rows}"), asyncio.sleep(8))

    return await judge([await connect_in_lab(node) for node in range(1, 9)], "orders", write, period=0.5)


sys.exit(in_lab(main))
