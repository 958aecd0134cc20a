"""All that a gateway sends to one owner takes 0.9 s, so its `COMMIT` of two tablets returns well before that owner hears the
decision. `NOWAIT` and `SKIP LOCKED` through another node must find the committed row free."""

import asyncio
import contextlib
import subprocess
import sys
import time

from firewall import install
from lib import PORT, ask, cluster, connect, verdict

delay = {}


async def pipe(reader, writer, way):
    queue = asyncio.Queue()

    async def deliver():
        while True:
            due, data = await queue.get()
            await asyncio.sleep(due - time.monotonic())
            if not data:
                return writer.close()
            writer.write(data)

    async def take():
        data = True
        while data:
            data = await reader.read(1 << 16)
            queue.put_nowait((time.monotonic() + delay.get(way, 0), data))

    await asyncio.gather(take(), deliver(), return_exceptions=True)


async def relay(a, b, port):
    """Carries the connections that `a` dials to `b`."""

    async def carry(reader, writer):
        with contextlib.suppress(OSError, asyncio.CancelledError), contextlib.closing(writer):
            far_reader, far_writer = await asyncio.open_connection("127.0.0.1", PORT + 30 + b)
            await asyncio.gather(pipe(reader, far_writer, (a, b)), pipe(far_reader, writer, (b, a)))

    rule = f"add rule ip slow o meta skgid {5000 + a} tcp dport {PORT + 30 + b} redirect to {port}"
    subprocess.run(["nft", rule], check=True)
    return await asyncio.start_server(carry, "127.0.0.1", port)


async def main():
    install()
    with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1") as c:
        for name in "ab":
            setup = f"CREATE TABLE {name} (k int PRIMARY KEY, v int); INSERT INTO {name} VALUES (1, 0)"
            assert await ask(c, 1, setup) == []
        owners = {name: int(node) for name, node in await ask(c, 1, "SELECT table_name, owner FROM leasegrid.tablets")}
        owner, gateway = owners["a"], max(set(c.members) - set(owners.values()))
        subprocess.run(
            ["nft", "add table ip slow; add chain ip slow o { type nat hook output priority 0; }"], check=True
        )
        _relays = [await relay(gateway, owner, PORT + 100), await relay(owner, gateway, PORT + 101)]
        c.kill(gateway)
        c.start(gateway)
        assert not (problems := await asyncio.to_thread(c.wait_healthy, 60)), problems
        writer, got = await connect(c, gateway), []
        for how in ["NOWAIT", "SKIP LOCKED"] * 2:
            await writer.q("BEGIN; UPDATE a SET v = v + 1 WHERE k = 1; UPDATE b SET v = v + 1 WHERE k = 1")
            delay[gateway, owner] = 0.9
            await writer.q("COMMIT")
            got.append(await ask(c, owner, f"SELECT k FROM a WHERE k = 1 FOR UPDATE {how}"))
            delay.clear()
            await asyncio.sleep(2)
        return verdict([[["1"]]] * 4, got, got == [[["1"]]] * 4)


sys.exit(asyncio.run(main()))
