"""Planning one ordinary join of 16 small tables takes all the machine's memory, whatever --memory-mib says.

Each table has an index on its parent's id, on the tenant and on the state, and the join tests all three. The
planner of small queries copies the rest of its plan once for each index that could serve a table, so the plan
triples with every table: 12 tables take 0.7 GB, and 16 would take over 50 GB. Neither the budget nor
statement_timeout stops it. This script kills the node at four times its budget, where the kernel would do so later.
The control has only the indexes on the parents' ids."""

import asyncio
import os
import sys

from lib import ask, cluster, connect, verdict, watched

CONTROL = os.environ.get("CONTROL") == "1"
TABLES, BUDGET = 16, 384


async def main():
    with cluster(f"--memory-mib {BUDGET} --row-cache-mib 16") as c:
        conn = await connect(c, 2)
        for i in range(TABLES):
            await conn.q(f"CREATE TABLE t{i} (id int PRIMARY KEY, parent int, tenant int, state int)")
            for column in ["parent"] if CONTROL else ["parent", "tenant", "state"]:
                await conn.q(f"CREATE INDEX ON t{i} ({column})")
            await conn.q(f"INSERT INTO t{i} SELECT i, i, 1, 0 FROM generate_series(1, 10) i")
        joins = " ".join(
            f"JOIN t{i} ON t{i}.parent = t{i - 1}.id AND t{i}.tenant = 1 AND t{i}.state = 0" for i in range(1, TABLES)
        )
        sql = f"SELECT count(*) FROM t0 {joins} WHERE t0.id = 5"
        print(sql)
        got, peak = await watched(c, ask(c, 1, sql, 60), 4 * BUDGET)
        fine = got == [["1"]] or str(got).startswith(("ERROR 53200", "ERROR 54001"))
        return verdict(
            f"[['1']] or a clean refusal, within {BUDGET} MiB or so",
            f"{got}, node 1 at {peak} MiB",
            fine and peak < 2 * BUDGET,
        )


sys.exit(asyncio.run(main()))
