"""A proxy holds a backup just before it reads a table. The table is written, and two of its owners die in turn, so that
no log would have the old rows by chance. The backup must go on, and save those. In the control, nothing is written."""

import asyncio
import os
import sys

from cluster import BIN, cli
from lib import ask, cluster, verdict

CONTROL = os.environ.get("CONTROL") == "1"
VIA = 8
SUM = "SELECT count(*), sum(n) FROM written"


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1", 8) as c:
        rows = "SELECT g AS n FROM generate_series(1, 1000) g"
        assert await ask(c, 1, f"CREATE TABLE written AS {rows}") == []
        expected = await ask(c, 1, SUM)
        # The backup's own node must never be the owner.
        assert (drained := cli("drain", VIA, "--dir", c.dir(1), timeout=120))[0] == 0, drained
        held, released = asyncio.Event(), asyncio.Event()

        async def pump(source, sink):
            try:
                while data := await source.read(1 << 16):
                    if b"COPY (SELECT" in data:
                        held.set()
                        await released.wait()
                    sink.write(data)
            except OSError:
                pass
            sink.close()

        async def relay(reader, writer):
            from_node, to_node = await asyncio.open_connection(*c.addr(VIA))
            await asyncio.gather(pump(reader, to_node), pump(from_node, writer))

        proxy = await asyncio.start_server(relay, "127.0.0.1", c.port)
        path, url = f"{c.root}/backup", f"postgresql://leasegrid:{c.password}@127.0.0.1:{c.port}/leasegrid"
        backup = await asyncio.create_subprocess_exec(
            BIN, "backup", path, "--url", f"{url}?sslmode=disable", stderr=asyncio.subprocess.PIPE
        )
        try:
            await asyncio.wait_for(held.wait(), 60)
            assert CONTROL or await ask(c, VIA, "UPDATE written SET n = 0") == []
            for _ in range(2):
                [[owner]] = await ask(c, VIA, "SELECT owner FROM leasegrid.tablets WHERE table_name = 'written'")
                c.kill(int(owner))
                assert not isinstance(read := await ask(c, VIA, SUM), str), read
                c.start(int(owner))
                assert not (problems := await asyncio.to_thread(c.wait_healthy, 60)), problems
            released.set()
            said = (await asyncio.wait_for(backup.communicate(), 120))[1].decode()
        finally:
            proxy.close()
            if backup.returncode is None:
                backup.kill()
        if backup.returncode != 0 or "Starting again" in said:
            return verdict("it goes on", said, False)
        assert await ask(c, 1, "DROP TABLE written") == []
        assert (restored := cli("restore", path, "--url", c.url(1)))[0] == 0, restored
        got = await ask(c, 1, SUM)
        return verdict(expected, got, got == expected)


sys.exit(asyncio.run(main()))
