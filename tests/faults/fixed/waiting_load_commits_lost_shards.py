"""A load's commit waits for leases that two workers hold on its keys. Meanwhile three disks are replaced, one at a
time, and `status` is healthy before each. Then the lease ends. The load must either fail, or be readable.
In the control the three nodes restart with their disks."""

import asyncio
import glob
import os
import shutil
import sys

from lib import ask, cluster, connect, verdict

ROWS = 150_000
SUMS = "SELECT count(*), sum(length(note)) FROM parcels"


async def main(c):
    assert await ask(c, 1, "CREATE TABLE parcels (id int PRIMARY KEY, note text)") == []
    owner = int((await ask(c, 1, "SELECT * FROM leasegrid.tablets WHERE table_name = 'parcels'"))[0][4])
    first, second = await connect(c, 1), await connect(c, 1)
    await first.q("SELECT lease_acquire('parcels', 10, ttl => '5 min')")
    insert = f"INSERT INTO parcels SELECT g, md5(g::text) FROM generate_series(1, {ROWS}) g"
    load = asyncio.create_task(ask(c, 1, insert, 70))
    while "commit" not in str(await ask(c, 1, "SELECT * FROM leasegrid.loads")).lower():
        assert not load.done(), load.result()
        await asyncio.sleep(0.2)
    await asyncio.sleep(0.5)
    await second.q("SELECT lease_acquire('parcels', 20, ttl => '5 min')")
    await first.q("SELECT lease_release()")
    await asyncio.sleep(2)
    assert not load.done(), load.result()

    def has_rows(i):
        return any(os.path.getsize(f) > 200_000 for f in glob.glob(f"{c.dir(i)}/segments/*"))

    for i in [i for i in reversed(c.members) if has_rows(i) and i not in (1, owner)][:3]:
        c.kill(i)
        if os.environ.get("CONTROL") != "1":
            shutil.rmtree(c.dir(i))
        c.start(i)
        await asyncio.sleep(2)
        assert not (problems := await asyncio.to_thread(c.wait_healthy, 20)), problems
        print(f"node {i} is back, and status is healthy")
    await second.q("SELECT lease_release()")

    answer = await load
    print("the load:", answer or "acknowledged")
    await asyncio.sleep(3)
    print("status:", c.status(1)["problems"] or "healthy")
    expected = [["0", None]] if answer else [[str(ROWS), str(32 * ROWS)]]
    got = await ask(c, 1, SUMS)
    return verdict(expected, got, got == expected)


with cluster("--memory-mib 256 --row-cache-mib 16") as c:
    code = asyncio.run(main(c))
sys.exit(code)
