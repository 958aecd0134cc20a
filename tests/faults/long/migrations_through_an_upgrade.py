"""A lease that 0.6.0 ($LEASEGRID_V6) granted holds up no new column during an upgrade or after it, whichever release is asked.
Its holder writes under it at each step, also after nodes have gone back, and the new index has those writes."""

import asyncio
import os
import sys

import cluster as nodes
from lib import ask, cluster, connect, verdict

NEW, OLD = nodes.BIN, os.environ["LEASEGRID_V6"]
nodes.BIN = OLD


async def restart(c, program, ids):
    nodes.BIN = program
    for node in ids:
        c.kill(node)
        c.start(node)
        await asyncio.sleep(1)
        assert not (problems := c.wait_healthy(90)), problems


async def step(c, token, n):
    """What a new column on the leased table comes to, at the first node and the last."""
    outcomes = []
    for node in 1, 6:
        holder = await connect(c, node)
        for sql in "BEGIN", f"SELECT lease_use('t', 1, {token})", "UPDATE t SET v = v + 1 WHERE id = 1", "COMMIT":
            await holder.q(sql)
        assert (got := await ask(c, node, f"ALTER TABLE free ADD c{n}_{node} int")) == [], got
        got = await ask(c, node, f"SET lock_timeout = '2 s'; ALTER TABLE t ADD c{n}_{node} int")
        outcomes.append("done" if got == [] else "waits" if "55P03" in got else got)
    return outcomes


async def main(c):
    for table in "t", "free":
        assert await ask(c, 1, f"CREATE TABLE {table} (id int PRIMARY KEY, v int, note text)") == []
        assert (
            await ask(c, 1, f"INSERT INTO {table} SELECT g, 0, repeat('x', 200) FROM generate_series(1, 20000) g") == []
        )
    token = (await ask(c, 1, "SELECT lease_acquire('t', 1, ttl => '1 hour', attach => false)"))[0][0]
    await restart(c, NEW, (1, 2, 3))
    got = await step(c, token, 1)
    await restart(c, OLD, (1, 2, 3))
    got += await step(c, token, 2)
    await restart(c, NEW, c.members)
    assert (said := nodes.cli("finalize", "--dir", c.dir(1)))[0] == 0, said
    assert await ask(c, 2, "CREATE INDEX ON t (v)") == []
    got += await step(c, token, 3)
    got += [await ask(c, 3, "SELECT id FROM t WHERE v = 6")]
    return verdict(expected := ["done"] * 6 + [[["1"]]], got, got == expected)


with cluster("--segment-kib 128 --split-kib 64 --memory-mib 512 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
