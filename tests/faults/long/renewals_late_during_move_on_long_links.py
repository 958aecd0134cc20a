"""A renewal takes two round trips, and may take no more than three while its tablet moves. Where those take 60 ms,
draining a healthy owner must keep their p99 under 200 ms. The control drains nothing, and needs an idle machine.
Needs root, for `leasegrid lab`."""

import asyncio
import sys

from cluster import cli
from renewals import CONTROL, LAB, connect_in_lab, in_lab, judge


async def main():
    admin, find_owner = await connect_in_lab(1), "SELECT owner FROM leasegrid.tablets WHERE table_name = 'orders'"
    await admin.q("CREATE TABLE orders (k int PRIMARY KEY)")
    [[owner]] = await admin.q(find_owner)

    async def drain():
        await asyncio.sleep(1)
        if not CONTROL:
            folder = f"/var/lib/leasegrid-lab/{LAB[-1]}/node-{owner}"
            code, said = await asyncio.to_thread(cli, "drain", owner, "--no-wait", "--dir", folder)
            assert code == 0, said
        await asyncio.sleep(5)
        assert CONTROL or (await admin.q(find_owner))[0][0] != owner, "the tablet has not moved"

    return await judge([await connect_in_lab(node) for node in range(1, 9)], "orders", drain, 0.4)


sys.exit(in_lab(main, "--rtt", "60ms"))
