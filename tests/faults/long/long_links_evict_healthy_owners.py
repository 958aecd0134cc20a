"""Where a round trip between nodes takes 200 ms or more (here 300; the manual allows 350), an INSERT of 2 MB gets
its tablet taken from a healthy owner, "which cannot reach its stores". The commit is sent again to the next owner,
which is evicted in turn, and so on. With no fault at all, another session's open transaction on that table loses
its row and fails with 40001, and renewals wait for seconds. A log counts as stuck after a fixed half second without
a saved record, and a paced append needs several round trips on an idle link."""

import asyncio
import contextlib
import os
import sys
import threading
import time

from lib import PORT, Canaries, ask, cluster, connect, takeovers, verdict
from pg import PgError

ONE_WAY = float(os.environ.get("ONE_WAY", 0.15))
ROWS = 20 if os.environ.get("CONTROL") == "1" else 2000


def forward(ready):
    """The nodes listen on 127.0.0.2, and are known by 127.0.0.1. What one sends to another arrives ONE_WAY later."""

    async def carry(reader, writer, delay):
        loop = asyncio.get_running_loop()
        with contextlib.suppress(OSError):
            while data := await reader.read(1 << 16):
                loop.call_later(delay, lambda data=data: writer.is_closing() or writer.write(data))
        loop.call_later(delay, writer.close)

    async def serve(reader, writer):
        port = writer.get_extra_info("sockname")[1]
        try:
            far_reader, far_writer = await asyncio.open_connection("127.0.0.2", port)
        except OSError:
            return writer.close()
        delay = ONE_WAY * (30 < port - PORT < 60)
        await asyncio.gather(carry(reader, far_writer, delay), carry(far_reader, writer, delay))

    async def run():
        _servers = [
            await asyncio.start_server(serve, "127.0.0.1", PORT + base + i) for base in (0, 30, 60) for i in range(1, 9)
        ]
        ready.set()
        await asyncio.Event().wait()

    asyncio.run(run())


async def main():
    threading.Thread(target=forward, args=[ready := threading.Event()], daemon=True).start()
    ready.wait()
    with cluster("--listen 127.0.0.2 --memory-mib 512 --row-cache-mib 8 --threads 1") as c:
        await ask(c, 1, "CREATE TABLE t (k int PRIMARY KEY, v text); INSERT INTO t VALUES (0, '')")
        owner = int((await ask(c, 1, "SELECT owner FROM leasegrid.tablets WHERE table_name = 't'"))[0][0])
        bystander = await connect(c, owner % 8 + 1)
        await bystander.q("SET idle_in_transaction_session_timeout = 0; BEGIN; UPDATE t SET v = 'mine' WHERE k = 0")
        holders = await Canaries(c, "t").start()
        await asyncio.sleep(4)
        holders.reset()
        began = time.monotonic()
        insert = await ask(
            c,
            (owner + 1) % 8 + 1,
            f"INSERT INTO t SELECT g, repeat(md5(g::text), 31) FROM generate_series(1, {ROWS}) g",
            70,
        )
        took = time.monotonic() - began
        try:
            commit = await asyncio.wait_for(bystander.q("COMMIT"), 20) or "committed"
        except (PgError, TimeoutError) as e:
            commit = repr(e)
        evictions = sum(open(f"{c.root}/node-{i}.log").read().count("cannot reach its stores") for i in c.members)
        print(
            f"round trip {2000 * ONE_WAY:.0f} ms; the INSERT took {took:.0f} s; slowest renewal {holders.slowest} s, leases lost {holders.lost}; "
            f"nodes taken for dead {takeovers(c)}; load average {os.getloadavg()[0]:.0f}"
        )
        got = {"insert": insert or "saved", "bystander": commit, "evictions": evictions}
        return verdict(expected := {"insert": "saved", "bystander": "committed", "evictions": 0}, got, got == expected)


sys.exit(asyncio.run(main()))
