"""All disks are nearly full, and a node that stores part of a large DELETE dies before its commit. The DELETE must
still commit. It needs root."""

import asyncio
import glob
import os
import sys

from disks import small_disks
from lib import ask, connect, verdict
from pg import PgError

MIB, ROWS, OLD = 300, 500_000, 400_000


async def main(c):
    assert await ask(c, 1, "CREATE TABLE events (k int PRIMARY KEY, v text)") == []
    assert await ask(c, 1, f"INSERT INTO events SELECT g, md5(g::text) FROM generate_series(1, {ROWS}) g") == []
    for i in c.members:  # 9% stays free, just under the reserve of a tenth
        disk = os.statvfs(c.disk(i))
        with open(f"{c.disk(i)}/ballast", "wb") as ballast:
            os.posix_fallocate(ballast.fileno(), 0, (disk.f_bavail - disk.f_blocks * 9 // 100) * disk.f_frsize)
    before = set(glob.glob(f"{c.root}/*/node/segments/*"))
    purge = await connect(c, 1)
    await purge.q(f"BEGIN; DELETE FROM events WHERE k <= {OLD}")
    # An owner's death would end the transaction's leases.
    needed = {1} | {int(owner) for [owner] in await ask(c, 1, "SELECT owner FROM leasegrid.tablets")}
    stores = {i for i in c.members if set(glob.glob(f"{c.dir(i)}/segments/*")) - before}
    c.kill(victim := max(stores - needed))
    try:
        got = await purge.q("COMMIT") or await ask(c, 1, "SELECT count(*) FROM events")
    except PgError as e:
        got = f"ERROR {e}"
    return verdict(f"{ROWS - OLD} rows are left without node {victim}", got, got == [[str(ROWS - OLD)]])


with small_disks("tmpfs", MIB, range(1, 9)) as c:
    code = asyncio.run(main(c))
sys.exit(code)
