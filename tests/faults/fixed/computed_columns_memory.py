"""A SELECT of 5 kB that filters on 300 computed columns takes all the machine's memory, whatever --memory-mib says.

The planner of small queries keeps a copy of the whole query for every column that it could compute next, at every
step, so its memory grows with the cube of their number: 150 columns take 1.1 GB, and 300 about eight times that.
This script kills the node at four times its budget. The control has 30 columns."""

import asyncio
import os
import sys

from lib import ask, cluster, connect, verdict, watched

COLUMNS, BUDGET = 30 if os.environ.get("CONTROL") == "1" else 300, 384


async def main():
    with cluster(f"--memory-mib {BUDGET} --row-cache-mib 16") as c:
        conn = await connect(c, 2)
        await conn.q("CREATE TABLE t (id int PRIMARY KEY, customer int, a int, b int)")
        await conn.q("CREATE INDEX ON t (customer)")
        await conn.q("INSERT INTO t SELECT i, i, i, i FROM generate_series(1, 10) i")
        scores = ", ".join(f"a * {i} + b AS c{i}" for i in range(COLUMNS))
        best = ", ".join(f"c{i}" for i in range(COLUMNS))
        sql = f"SELECT id FROM (SELECT id, {scores} FROM t WHERE customer = 5) z WHERE greatest({best}) > 0"
        got, peak = await watched(c, ask(c, 1, sql, 60), 4 * BUDGET)
        fine = got == [["5"]] or str(got).startswith(("ERROR 53200", "ERROR 54001"))
        return verdict(
            f"[['5']] or a clean refusal, within {BUDGET} MiB or so",
            f"{got}, node 1 at {peak} MiB",
            fine and peak < 2 * BUDGET,
        )


sys.exit(asyncio.run(main()))
