"""A one-row UPDATE or DELETE by key runs its expressions on the core thread of the row's owner, with no timeout and
no cancel. LIKE, translate, trim and jsonb's @> count as cheap there, though one call may make 268 million
comparisons. One such statement silences the owner until it is taken for dead. The gateway then sends it to the next
owner, and so on, until the cluster has stopped."""

import asyncio
import os
import sys

from lib import Canaries, ask, cluster, connect, takeovers, verdict

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 32", 8) as c:
        conn = await connect(c, 1)
        await conn.q("CREATE TABLE t (id int PRIMARY KEY, n int, v text); CREATE TABLE other (id int PRIMARY KEY)")
        await conn.q("INSERT INTO t VALUES (1, 0, repeat('a', 1000000))")
        owner = int(await conn.one("SELECT owner FROM leasegrid.tablets WHERE table_name = 't'"))
        conn = await connect(c, owner % 8 + 1)
        healthy = await Canaries(c, "other").start()
        tests = " OR ".join(f"v LIKE '%{'a_' * 120}b{i}%'" for i in range(100))
        # The control runs the same tests in a transaction, and so in the session.
        conn.send(("BEGIN; " if CONTROL else "") + f"UPDATE t SET n = n + 1 WHERE id = 1 AND ({tests})")
        await asyncio.sleep(12)
        conn.close()
        await asyncio.sleep(3)
        answers = await asyncio.gather(*(ask(c, i, "SELECT 1", 3) for i in c.members))
        silent = [i for i, answer in zip(c.members, answers, strict=False) if answer != [["1"]]]
        write = await ask(c, next((i for i in c.members if i not in silent), 1), "INSERT INTO other VALUES (1)", 5)
        return verdict(
            "every node answers, none is taken for dead, no healthy lease is lost, another table can be written",
            f'silent nodes {silent}, {takeovers(c)} verdicts of "down", {healthy.lost} leases lost, INSERT: {write or "ok"}',
            not silent and not takeovers(c) and not write,
        )


sys.exit(asyncio.run(main()))
