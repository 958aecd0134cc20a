"""Retrying an acquire with its request_id is not safe from the first try. The client's node is paused, so it gives
up, closes that connection and acquires through another node. When the first node wakes, it sends the abandoned
request, which makes itself the lease's user. The holder's lease is live and renews, but its reads and writes now
fail with 55L01, and its open transaction is lost."""

import asyncio
import os
import signal
import sys

from lib import cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL") == "1"


async def code(conn, sql):
    try:
        return await conn.q(sql) or conn.tag
    except PgError as e:
        return e.code


async def main():
    with cluster("--memory-mib 512 --row-cache-mib 32") as c:
        admin = await connect(c, 1)
        await admin.q("CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t SELECT generate_series(1, 5), 0")
        for key in range(1, 6):
            owner = int((await admin.q("SELECT * FROM leasegrid.tablets WHERE table_name = 't'"))[0][4])
            paused, other = [n for n in (8, 7, 6) if n != owner][:2]
            first, second = await connect(c, paused), await connect(c, other)
            await first.q("SELECT lease_acquire('t', 0, request_id => 'earlier work'); SELECT lease_release()")
            acquire = f"SELECT lease_acquire('t', {key}, ttl => '1 min', request_id => 'job {key}')"
            c.signal(paused, signal.SIGSTOP)
            if not CONTROL:
                first.send(acquire)
            await asyncio.sleep(2)
            first.close()
            await second.q(acquire)
            await second.q(f"BEGIN; UPDATE t SET v = v + 1 WHERE id = {key}")
            c.signal(paused, signal.SIGCONT)
            await asyncio.sleep(2)
            got = [
                await code(second, sql)
                for sql in ("SELECT lease_renew()", "COMMIT", f"SELECT v FROM t WHERE id = {key}")
            ]
            expected = [[["1"]], "COMMIT", [["1"]]]
            if got != expected:
                break
            assert not c.wait_healthy(60)
        return verdict(expected, f"{got} in round {key}", got == expected)


sys.exit(asyncio.run(main()))
