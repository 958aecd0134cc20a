"""An advisory lock outlives its owner, and has one victim in a deadlock. A holder whose node stalls loses it, saves
nothing after that, and is ended."""

import asyncio
import signal
import sys

from lib import ask, cluster, connect, verdict
from pg import BROKEN, PgError


async def outcome(conn, sql):
    try:
        return await conn.q(sql)
    except PgError as error:
        return error.code


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16") as c:
        await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0)")
        [[owner]] = await ask(c, 1, "SELECT owner FROM leasegrid.tablets WHERE table_name = '(catalog)'")
        near, far = [node for node in c.members if node != int(owner)][-2:]
        holder, writer, rival = await connect(c, near), await connect(c, near), await connect(c, far)

        async def cross(conn, other):
            got = await outcome(conn, f"SELECT 1, pg_advisory_lock({other})")
            await conn.q("SELECT pg_advisory_unlock_all()")
            return str(got)

        await holder.q("SELECT pg_advisory_lock(8)")
        await rival.q("SELECT pg_advisory_lock(9)")
        got = sorted(await asyncio.gather(cross(holder, 9), cross(rival, 8)))
        bad = verdict("one victim", got, got == ["40P01", "[['1', '']]"])

        await holder.q("SELECT pg_advisory_lock(1)")
        await writer.q("SELECT pg_advisory_lock(2)")
        c.kill(int(owner))
        while (got := await outcome(rival, "SELECT pg_try_advisory_lock(1)")) == "58000":
            pass
        bad += verdict("the lock is still taken", got, got == [["f"]])
        c.start(int(owner))
        assert not (problems := c.wait_healthy(120)), problems

        c.signal(near, signal.SIGSTOP)
        late = asyncio.create_task(outcome(writer, "UPDATE t SET n = 1 WHERE id = 2"))
        await rival.q("SELECT pg_advisory_lock(1), pg_advisory_lock(2)")
        c.signal(near, signal.SIGCONT)
        got = [await late, await outcome(holder, "SELECT pg_advisory_unlock(1)")]
        bad += verdict("both connections are ended", got, set(got) <= {"57P01", BROKEN})
        got = await rival.q("SELECT n FROM t WHERE id = 2")
        return int(bad + verdict("the late write is not saved", got, got == [["0"]]) > 0)


sys.exit(asyncio.run(main()))
