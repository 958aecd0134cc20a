"""A statement that leases many long keys is cancelled on a thin link, and its transaction ends. That end
is a small message, and may overtake the large request. The rows must be free all the same. Needs root, and a network of its own."""

import asyncio
import signal
import socket
import subprocess
import sys

from lib import ask, cluster, connect, verdict

ROWS = ", ".join(f"('{k:02000}', '')" for k in range(500))
LEASE = f"INSERT INTO t VALUES {ROWS} ON CONFLICT DO NOTHING"
THIN = "ip link set lo mtu 1500; tc qdisc add dev lo root tbf rate 40mbit burst 64k latency 500ms"
ENDINGS = ["ROLLBACK", "ROLLBACK TO s; COMMIT"]


async def main():
    assert [name for _, name in socket.if_nameindex()] == ["lo"], "this network is not its own"
    with cluster("--memory-mib 400 --row-cache-mib 16 --threads 1") as c:
        db, held = await connect(c, 1), []
        await db.q(
            f"CREATE TABLE t (k text PRIMARY KEY, v text); INSERT INTO t VALUES {ROWS}, ('own', ''), ('large', '')"
        )
        subprocess.run(THIN, shell=True, check=True)
        for ending in ENDINGS * 2:
            owner = int(await db.one("SELECT owner FROM leasegrid.tablets WHERE table_name = 't'"))
            locker, writer = [await connect(c, owner % 8 + 1) for _ in range(2)]
            await writer.q("BEGIN; UPDATE t SET v = repeat('x', 500000) WHERE k = 'large'")
            await locker.q(f"BEGIN; SELECT FROM t WHERE k = 'own' FOR UPDATE; PREPARE lease AS {LEASE}; SAVEPOINT s")
            c.signal(owner, signal.SIGSTOP)
            large = asyncio.create_task(writer.q("COMMIT"))
            await asyncio.sleep(0.1)
            await asyncio.gather(locker.q("SET LOCAL statement_timeout = 200; EXECUTE lease"), return_exceptions=True)
            end = asyncio.create_task(locker.q(ending))
            await asyncio.sleep(0.05)
            c.signal(owner, signal.SIGCONT)
            await asyncio.gather(large, end, return_exceptions=True)
            await asyncio.sleep(1)
            if "55P03" in (got := await ask(c, owner, f"SELECT v FROM t WHERE k = '{0:02000}' FOR UPDATE NOWAIT")):
                held.append((ending, got))
        return verdict("no row is held", held, not held)


sys.exit(asyncio.run(main()))
