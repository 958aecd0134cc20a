"""A batch of leases with no rival must be granted, though its tablet moves while its parts are on their way. The client's node
has a link of 10 Mbit/s, and the owner is drained once it has granted a part. The control drains nothing.
Needs root, for `leasegrid lab`."""

import asyncio
import sys

from cluster import BIN, cli
from lib import verdict
from pg import PgError
from renewals import CONTROL, LAB, connect_in_lab, in_lab

COUNT = 24_000
OWNER = "SELECT owner FROM leasegrid.tablets WHERE table_name = 'files'"


async def main():
    admin = await connect_in_lab(1)
    await admin.q("CREATE TABLE files (path text PRIMARY KEY)")
    owner = int(await admin.one(OWNER))
    gateway = 8 if owner != 8 else 7
    assert (said := cli(*LAB, "shape", "--machines", gateway, "--rate", "10mbit"))[0] == 0, said
    taker = await connect_in_lab(gateway)
    # At READ COMMITTED the node itself tries ten times.
    await taker.q("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    acquire = "lease_acquire('files', repeat(md5(k::text), 8), ttl => '10min', wait => '5min')"
    batch = asyncio.ensure_future(taker.one(f"SELECT count({acquire}) FROM generate_series(1, {COUNT}) AS k"))
    while not batch.done() and not await admin.q("SELECT FROM leasegrid.leases WHERE kind = 'explicit' LIMIT 1"):
        await asyncio.sleep(0.2)
    if not CONTROL:
        await asyncio.sleep(1)
        drain = "drain", owner, "--no-wait", "--dir", f"/var/lib/leasegrid-lab/{LAB[-1]}/node-1"
        assert (said := await asyncio.to_thread(cli, *LAB, "exec", "--machine", 1, "--", BIN, *drain))[0] == 0, said
    try:
        got = await batch
    except PgError as e:
        got = str(e)
    print(f"owned by node {owner}, and then by {await admin.one(OWNER)}")
    return verdict(COUNT, got, got == str(COUNT))


sys.exit(in_lab(main))
