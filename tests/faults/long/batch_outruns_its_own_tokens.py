"""A batch of leases whose parts take over a second to reach their owner must be granted. Its first parts make the tablet
checkpoint, which must not raise the floor above the tokens of the rest.
The client's node has a link of 20 Mbit/s. Needs root, for `leasegrid lab`."""

import sys
import time

from cluster import cli
from lib import verdict
from pg import PgError
from renewals import CONTROL, LAB, connect_in_lab, in_lab

COUNT = 24_000


async def main():
    admin = await connect_in_lab(1)
    await admin.q("CREATE TABLE files (path text PRIMARY KEY)")
    owner = int(await admin.one("SELECT owner FROM leasegrid.tablets WHERE table_name = 'files'"))
    gateway = 8 if owner != 8 else 7
    code, said = cli(*LAB, "shape", "--machines", gateway, "--rate", "1gbit" if CONTROL else "20mbit")
    assert code == 0, said
    taker, got = await connect_in_lab(gateway), []
    acquire = "lease_acquire('files', repeat(md5(k::text), 8), ttl => '10min', wait => '5min')"
    for _ in range(2):
        # At READ COMMITTED the node itself tries ten times, which takes longer.
        await taker.q("BEGIN ISOLATION LEVEL REPEATABLE READ")
        await taker.q("SELECT 1")
        began = time.monotonic()
        try:
            got.append(await taker.one(f"SELECT count({acquire}) FROM generate_series(1, {COUNT}) AS k"))
        except PgError as e:
            got.append(str(e))
        print(f"{got[-1]}, after {time.monotonic() - began:.1f} s", flush=True)
        await taker.q("COMMIT")
        if got[-1] == str(COUNT):
            break
    return verdict([str(COUNT)], got, got == [str(COUNT)])


sys.exit(in_lab(main))
