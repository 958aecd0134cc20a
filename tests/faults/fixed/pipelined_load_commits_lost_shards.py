"""A pipeline has a large COPY, and then an update of another table, which waits for a worker's lease. Meanwhile three
disks are replaced, one at a time, and `status` is healthy before each. Then the lease ends. The load must either fail,
or be readable. In the control the pipeline is between BEGIN and COMMIT."""

import asyncio
import glob
import hashlib
import os
import shutil
import sys

from lib import ask, cluster, connect, verdict

ROWS = 150_000
CONTROL = os.environ.get("CONTROL") == "1"


def frame(kind, body=b""):
    return kind + (len(body) + 4).to_bytes(4, "big") + body


def statement(sql):
    return frame(b"P", b"\0" + sql.encode() + bytes(3)) + frame(b"B", bytes(8)) + frame(b"E", bytes(5))


async def pipeline(conn):
    """Its error, if any."""
    rows = "".join(f"{n}\t{hashlib.md5(str(n).encode()).hexdigest()}\n" for n in range(ROWS)).encode()
    frames = statement("COPY parcels FROM STDIN") + frame(b"d", rows) + frame(b"c")
    frames += statement("UPDATE imports SET done = true WHERE id = 1")
    conn.w.write((statement("BEGIN") + frames + statement("COMMIT") if CONTROL else frames) + frame(b"S"))
    error = None
    while (message := await conn._next())[0] != b"Z":
        error = message[1].replace(b"\0", b" ").decode() if message[0] == b"E" else error
    return error


async def main(c):
    worker = await connect(c, 1)
    await worker.q("CREATE TABLE parcels (id int PRIMARY KEY, note text)")
    await worker.q("CREATE TABLE imports (id int PRIMARY KEY, done bool); INSERT INTO imports VALUES (1, false)")
    await worker.q("SELECT lease_acquire('imports', 1, ttl => '5 min')")
    load = asyncio.create_task(pipeline(await connect(c, 1)))
    while not await worker.q("SELECT FROM leasegrid.leases WHERE NOT granted"):
        assert not load.done(), load.result()
        await asyncio.sleep(0.2)

    def has_rows(i):
        return any(os.path.getsize(f) > 200_000 for f in glob.glob(f"{c.dir(i)}/segments/*"))

    stores = {i for i in c.members if has_rows(i)} - {1}
    for _ in range(3):
        i = max(stores - {int(owner) for [owner] in await worker.q("SELECT owner FROM leasegrid.tablets")})
        stores.remove(i)
        c.kill(i)
        shutil.rmtree(c.dir(i))
        c.start(i)
        await asyncio.sleep(2)
        assert not (problems := await asyncio.to_thread(c.wait_healthy, 30)), problems
        print(f"node {i} is back, and status is healthy")
    await worker.q("SELECT lease_release()")

    error = await asyncio.wait_for(load, 60)
    print("the pipeline:", error or "acknowledged")
    await asyncio.sleep(3)
    print("status:", c.status(1)["problems"] or "healthy")
    expected = [["0", None]] if error else [[str(ROWS), str(32 * ROWS)]]
    got = await ask(c, 1, "SELECT count(*), sum(length(note)) FROM parcels")
    return verdict(expected, got, got == expected)


with cluster("--memory-mib 256 --row-cache-mib 16") as c:
    code = asyncio.run(main(c))
sys.exit(code)
