"""CREATE INDEX never ends if reading the table's first page takes over half a second: the build asks for the page,
finds its snapshot too old, throws the page away, takes a new snapshot and asks again. Here links carry 100 Mbit/s
with no delay, and the table has three rows, of which the first holds a document of 10 MB. A SELECT reads all of it
in about a second. The control's document has 1 MB."""

import asyncio
import contextlib
import os
import sys
import threading
import time

from lib import PORT, ask, cluster, takeovers, verdict

SIZE, RATE, LIMIT = 10**6 if os.environ.get("CONTROL") else 10**7, 100e6 / 8, 60
carried = 0


def forward(ready):
    """The nodes listen on 127.0.0.2, and are known by 127.0.0.1. Each direction of a connection between nodes carries RATE."""

    async def carry(reader, writer, is_capped):
        global carried
        free = 0
        with contextlib.suppress(OSError):
            while data := await reader.read(1 << 15):
                if is_capped:
                    carried, free = carried + len(data), max(free, time.monotonic() - 0.005) + len(data) / RATE
                    await asyncio.sleep(max(0, free - time.monotonic()))
                writer.write(data)
        writer.close()

    async def serve(reader, writer):
        port = writer.get_extra_info("sockname")[1]
        try:
            far_reader, far_writer = await asyncio.open_connection("127.0.0.2", port)
        except OSError:
            return writer.close()
        await asyncio.gather(
            carry(reader, far_writer, 30 < port - PORT < 60), carry(far_reader, writer, 30 < port - PORT < 60)
        )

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
    with cluster("--listen 127.0.0.2 --memory-mib 512 --row-cache-mib 32 --threads 1") as c:
        assert await ask(c, 1, "CREATE TABLE t (k int PRIMARY KEY, n int, doc text)") == []
        assert await ask(c, 1, f"INSERT INTO t VALUES (1, 1, repeat('x', {SIZE})), (2, 2, ''), (3, 3, '')") == []
        await asyncio.sleep(3)
        via = int((await ask(c, 1, "SELECT owner FROM leasegrid.tablets WHERE table_name = 't'"))[0][0]) % 8 + 1
        began = time.monotonic()
        print(await ask(c, via, "SELECT length(doc) FROM t WHERE k = 1"), f"read in {time.monotonic() - began:.1f} s")
        began, before = time.monotonic(), carried
        got = await ask(c, via, "CREATE INDEX ON t (n)", LIMIT) or "created"
        print(
            f"after {time.monotonic() - began:.0f} s; {(carried - before) // 10**6} MB went between nodes; nodes taken for dead: {takeovers(c)}"
        )
        return verdict("created", got, got == "created")


sys.exit(asyncio.run(main()))
