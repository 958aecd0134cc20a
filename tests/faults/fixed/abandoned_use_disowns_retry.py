"""A lease_use that its client has given up takes the lease from the retry. The client's node is paused, so it closes
that connection, and uses the lease through another node. The first node wakes and sends the abandoned call. The lease
is live and renews, but the retry's open transaction is lost with 55L01."""

import asyncio
import os
import signal
import sys

from lib import ask, cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL")


async def code(conn, sql):
    try:
        return await conn.q(sql) or conn.tag
    except PgError as e:
        return e.code


async def main():
    with cluster("--memory-mib 400") as c:
        await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t SELECT generate_series(1, 5), 0")
        expected = [[["t"]], "COMMIT"]
        for key in range(1, 6):
            owner = int((await ask(c, 1, "SELECT * FROM leasegrid.tablets WHERE table_name = 't'"))[0][4])
            paused, other = [n for n in (8, 7, 6) if n != owner][:2]
            first, second = await connect(c, paused), await connect(c, other)
            token = await first.one(f"SELECT lease_acquire('t', {key}, ttl => '1 min', attach => false)")
            use = f"SELECT lease_use('t', {key}, {token})"
            await first.q("BEGIN")
            c.signal(paused, signal.SIGSTOP)
            if not CONTROL:
                first.send(use)
            await asyncio.sleep(1.5)
            first.close()
            await second.q(f"BEGIN; {use}; UPDATE t SET v = v + 1 WHERE id = {key}")
            c.signal(paused, signal.SIGCONT)
            await asyncio.sleep(2)
            got = [await code(second, sql) for sql in (f"SELECT lease_renew('t', {key}, {token})", "COMMIT")]
            if got != expected:
                break
            assert not c.wait_healthy(60)
        return verdict(expected, f"{got} in round {key}", got == expected)


sys.exit(asyncio.run(main()))
