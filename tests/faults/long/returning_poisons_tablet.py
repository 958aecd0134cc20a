"""The RETURNING values of a one-row write are saved in its tablet's log and ledger, one for each gateway, long
after the client has them and outside any budget. Every checkpoint copies them all on the core thread. After eight
successful UPDATEs of a table of 1 MB, each with a large RETURNING list, one restart of the owner makes each new
owner hold over a gigabyte, stall, and often be taken for dead."""

import asyncio
import os
import sys
import time

from lib import ask, cluster, connect, memory, takeovers, verdict, watched

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 32", 8) as c:
        conn = await connect(c, 1)
        await conn.q("CREATE TABLE t (id int PRIMARY KEY, n int, v text)")
        await conn.q("INSERT INTO t VALUES (1, 0, repeat('a', 1000000))")
        update = "UPDATE t SET n = n + 1 WHERE id = 1 RETURNING " + ", ".join(["v"] * 55)
        for node in c.members:
            # In a transaction the same rows are computed by the session.
            answer = await ask(c, node, f"BEGIN; {update}; COMMIT" if CONTROL else update)
            assert not isinstance(answer, str), answer
        await asyncio.sleep(5)
        owner = int((await ask(c, 1, "SELECT owner FROM leasegrid.tablets WHERE table_name = 't'"))[0][0])
        held, before = memory(c)[owner], takeovers(c)
        c.kill(owner)
        c.start(owner)

        async def read_for_a_while():
            answers, end = [], time.monotonic() + 45
            while time.monotonic() < end:
                answers.append(
                    (await asyncio.gather(ask(c, owner, "SELECT n FROM t WHERE id = 1", 3), asyncio.sleep(3)))[0]
                )
            return answers

        answers, peak = await watched(c, read_for_a_while(), 3000)
        failed, deaths = sum(answer != [["8"]] for answer in answers[2:]), takeovers(c) - before - 1
        disk = int(os.popen(f"du -sm {c.root}").read().split()[0])
        return verdict(
            "after one restart, no other node is taken for dead, reads answer, and memory stays near the budget of 256 MiB",
            f"the idle owner held {held} MiB; then {max(deaths, 0)} more nodes taken for dead, {failed} of {len(answers) - 2} reads "
            f"unanswered, peak {peak} MiB, {disk} MiB on disk",
            deaths < 2 and peak < 700,
        )


sys.exit(asyncio.run(main()))
