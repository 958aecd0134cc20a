"""A chain of WITH queries, each of which derives its columns from those of the one before, is planned for ever.

The planner of small queries follows every path through the derived columns, so its time multiplies with each step:
here four columns and 20 steps. statement_timeout does not end the statement, and its thread spins on after the
client has gone. In the control each column reads only its own past."""

import asyncio
import os
import sys

from lib import cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL") == "1"
STEPS, COLUMNS = 20, "abcd"


def cpu(c):
    fields = open(f"/proc/{c.procs[1].pid}/stat").read().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


async def main():
    with cluster("--memory-mib 512 --row-cache-mib 16") as c:
        conn = await connect(c, 1)
        await conn.q("CREATE TABLE t (id int PRIMARY KEY, customer int, a int, b int, c int, d int)")
        await conn.q("CREATE INDEX ON t (customer)")
        await conn.q("INSERT INTO t SELECT i, i, 1, 1, 1, 1 FROM generate_series(1, 10) i")
        derived = ", ".join(f"({' + '.join([x] * 4 if CONTROL else COLUMNS)}) / 4 AS {x}" for x in COLUMNS)
        steps = ", ".join(f"s{i} AS (SELECT {derived} FROM s{i - 1})" for i in range(1, STEPS + 1))
        sql = f"WITH s0 AS (SELECT a, b, c, d FROM t WHERE customer = 5), {steps} SELECT * FROM s{STEPS}"
        await conn.q("SET statement_timeout = '2s'")
        try:
            got = await asyncio.wait_for(conn.q(sql), 30)
        except PgError as e:
            got = f"ERROR {e}"
        except TimeoutError:
            got = "no answer in 30 s, with statement_timeout = 2s"
        conn.close()
        await asyncio.sleep(3)
        before = cpu(c)
        await asyncio.sleep(5)
        print(f"node 1 used {cpu(c) - before:.1f} processor-seconds in 5 s, after the client had gone")
        expected = [["1", "1", "1", "1"]]
        return verdict(expected, got, got == expected)


sys.exit(asyncio.run(main()))
