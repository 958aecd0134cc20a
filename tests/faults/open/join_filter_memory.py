"""A join on a column that a chain of WITH queries has cleaned step by step takes all the machine's memory.

Each step reads the column three times, in a CASE. The join filter is pushed down to the scan by writing every
step's expression into the next, so it triples with each of the 20 steps. The statement is 1.4 kB, and the tables
have 1,000 and 2 rows. Neither --memory-mib nor statement_timeout stops the work: the client gets its error, and the
node goes on growing. This script kills the node at four times its budget. In the control each step reads the column
once."""

import asyncio
import os
import sys

from lib import ask, cluster, connect, verdict, watched

CONTROL = os.environ.get("CONTROL") == "1"
STEPS, BUDGET = 20, 256


async def main():
    with cluster(f"--memory-mib {BUDGET} --row-cache-mib 16") as c:
        conn = await connect(c, 2)
        await conn.q("CREATE TABLE t (id int PRIMARY KEY, a int)")
        await conn.q("INSERT INTO t SELECT i, i % 5 FROM generate_series(1, 1000) i")
        await conn.q("CREATE TABLE wanted (k int)")
        await conn.q("INSERT INTO wanted VALUES (1), (2)")
        step = "abs(a)" if CONTROL else "CASE WHEN a < 0 THEN -a ELSE a END"
        steps = ", ".join(f"s{i} AS (SELECT {step} AS a FROM s{i - 1})" for i in range(1, STEPS + 1))
        sql = f"WITH s0 AS (SELECT a FROM t), {steps} SELECT count(*) FROM s{STEPS} JOIN wanted ON a = k"

        async def run():
            got = await ask(c, 1, f"SET statement_timeout = '5s'; {sql}", 30)
            # It has been answered, so its work should be over.
            for _ in range(0 if got == [["400"]] else 600):
                if 1 in c.procs:
                    await asyncio.sleep(0.1)
            return got

        got, peak = await watched(c, run(), 4 * BUDGET)
        return verdict(
            f"[['400']], within {BUDGET} MiB or so",
            f"{got}, node 1 at {peak} MiB",
            got == [["400"]] and peak < 2 * BUDGET,
        )


sys.exit(asyncio.run(main()))
