"""One SELECT of 30 kB, from a role that may only read, aborts every node that works on it with a stack overflow.

Each of 60 WITH steps adds 240 terms to a column, which is within the limits on depth and on subqueries. The column
is then joined to a small table. The join filter is pushed down to the scan by writing each step's expression into
the next, which makes one expression 14,400 deep. It travels to the workers, and the nodes die together. The control
has 10 steps."""

import asyncio
import os
import subprocess
import sys

from lib import cluster, connect, verdict

STEPS = 10 if os.environ.get("CONTROL") == "1" else 60


async def main():
    with cluster("--memory-mib 512 --row-cache-mib 16") as c:
        conn = await connect(c, 1)
        await conn.q("CREATE TABLE t (id int PRIMARY KEY, a int)")
        await conn.q("INSERT INTO t SELECT i, i % 5 FROM generate_series(1, 1000) i")
        await conn.q("CREATE TABLE wanted (k int)")
        await conn.q("INSERT INTO wanted VALUES (1), (2)")
        await conn.q("CREATE ROLE analyst LOGIN PASSWORD 'a long enough password'")
        await conn.q("GRANT SELECT ON t, wanted TO analyst")
        steps = ", ".join(f"s{i} AS (SELECT a{'+0' * 240} AS a FROM s{i - 1})" for i in range(1, STEPS + 1))
        # A large table gets these workers by itself.
        sql = f"SET leasegrid.workers = 8; WITH s0 AS (SELECT a FROM t), {steps} SELECT count(*) FROM s{STEPS} JOIN wanted ON a = k"
        psql = subprocess.run(
            [
                "psql",
                "-XAtq",
                "-v",
                "VERBOSITY=sqlstate",
                "-h",
                "127.0.0.1",
                "-p",
                str(c.addr(1)[1]),
                "-U",
                "analyst",
                "leasegrid",
                "-c",
                sql,
            ],
            env=dict(os.environ, PGPASSWORD="a long enough password"),
            capture_output=True,
            text=True,
            timeout=90,
        )
        got = (psql.stdout + psql.stderr).strip().split("\n")[0]
        await asyncio.sleep(3)
        c.reap()
        for node, status, log in sorted(c.exits):
            print(f"node {node} exited with {status}:", " ".join(log.strip().split("\n")[-2:]))
        fine = got == "400" or "54001" in got
        return verdict("400 or 54001, and 8 nodes running", f"{got}, and {len(c.procs)} running", fine and not c.exits)


sys.exit(asyncio.run(main()))
