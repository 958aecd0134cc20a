"""Where a round trip between nodes takes 300 ms (the manual allows 350), CREATE INDEX on a table of one row that
nobody uses gives no answer for minutes. It allows half a second for leasing the table, to spare writers a long
wait, and the grant of a free table takes two round trips. So it takes each try for a table in use, gives up its
leases, and starts again."""

import asyncio
import contextlib
import os
import sys
import threading
import time

from lib import PORT, ask, cluster, takeovers, verdict

ONE_WAY = float(os.environ.get("ONE_WAY", 0.09 if os.environ.get("CONTROL") == "1" else 0.15))
LIMIT = 70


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
    with cluster("--listen 127.0.0.2 --memory-mib 256 --row-cache-mib 8 --threads 1") as c:
        await ask(c, 1, "CREATE TABLE t (k int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1)")
        owner = int((await ask(c, 1, "SELECT owner FROM leasegrid.tablets WHERE table_name = 't'"))[0][0])
        began = time.monotonic()
        got = await ask(c, owner % 8 + 1, "CREATE INDEX ON t (n)", LIMIT) or "created"
        print(
            f"round trip {2000 * ONE_WAY:.0f} ms; after {time.monotonic() - began:.0f} s; nodes taken for dead: {takeovers(c)}"
        )
        return verdict("created", got, got == "created")


sys.exit(asyncio.run(main()))
