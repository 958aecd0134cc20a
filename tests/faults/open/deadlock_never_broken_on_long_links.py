"""Where a round trip between nodes takes over about 125 ms (here 160; the manual allows 350), deadlocks are never
broken. Two transactions that each want the other's row wait for ever on a healthy cluster, and so does everyone who
queues behind them. The search for a deadlock gives each owner 250 ms to answer, and an answer takes two round
trips."""

import asyncio
import contextlib
import os
import sys
import threading
import time

from lib import PORT, ask, cluster, connect, takeovers, verdict
from pg import PgError

ONE_WAY = float(os.environ.get("ONE_WAY", 0.04 if os.environ.get("CONTROL") == "1" else 0.08))
LIMIT = 45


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
    with cluster("--listen 127.0.0.2 --memory-mib 256 --row-cache-mib 8") as c:
        await ask(c, 1, "CREATE TABLE t (k int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0)")
        owner = int((await ask(c, 1, "SELECT owner FROM leasegrid.tablets WHERE table_name = 't'"))[0][0])
        a, b = await connect(c, owner % 8 + 1), await connect(c, (owner + 1) % 8 + 1)
        await a.q("BEGIN; UPDATE t SET n = n + 1 WHERE k = 1")
        await b.q("BEGIN; UPDATE t SET n = n + 1 WHERE k = 2")

        async def finish(conn, k):
            try:
                await conn.q(f"UPDATE t SET n = n + 1 WHERE k = {k}; COMMIT")
                return "committed"
            except PgError as e:
                return e.code

        began = time.monotonic()
        tasks = [asyncio.create_task(finish(a, 2)), asyncio.create_task(finish(b, 1))]
        await asyncio.wait(tasks, timeout=LIMIT)
        got = sorted(task.result() if task.done() else "still waiting" for task in tasks)
        print(
            f"round trip {2000 * ONE_WAY:.0f} ms; after {time.monotonic() - began:.1f} s; healthy: {c.status(1)['healthy']}; nodes taken for dead: {takeovers(c)}"
        )
        return verdict(["40P01", "committed"], got, got == ["40P01", "committed"])


sys.exit(asyncio.run(main()))
