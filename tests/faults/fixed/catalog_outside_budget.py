"""Definitions have no limit on their size or their sum, not even a row's 16 MiB, and every node keeps them all in
memory, outside its budget, and reads them all again after each change. A role that may create views (or any role,
through its own password verifier) can so make every node hold many times its budget, again after every restart."""

import asyncio
import contextlib
import os
import sys

import psycopg
from lib import ask, cluster, memory, verdict

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    with cluster("--memory-mib 128 --row-cache-mib 16", 6) as c:
        await ask(c, 1, "CREATE USER app PASSWORD 'pw'; GRANT CREATE ON SCHEMA public TO app")
        made = 0
        for batch in range(10):
            # The control sends as much, but outside the definitions.
            pad = f"/*{'x' * 5_000_000}*/"
            sql = ";".join(
                f"CREATE VIEW {pad * CONTROL} v{batch}_{i} AS SELECT {pad * (not CONTROL)} 1" for i in range(4)
            )
            with (
                contextlib.suppress(psycopg.Error),
                psycopg.connect(
                    host="127.0.0.1",
                    port=c.addr(1 + batch % 3)[1],
                    user="app",
                    password="pw",
                    dbname="leasegrid",
                    autocommit=True,
                ) as conn,
            ):
                conn.execute(sql)
                made += 4
        c.kill(6)
        c.start(6)
        c.wait_healthy(30)
        await ask(c, 6, "SELECT count(*) FROM pg_class")
        await asyncio.sleep(5)
        await ask(c, 6, "SELECT count(*) FROM pg_class")
        peak = int(open(f"/proc/{c.procs[6].pid}/status").read().split("VmHWM:")[1].split()[0]) >> 10
        return verdict(
            "a restarted node that has run two small queries stays near its budget of 128 MiB, or the views are refused",
            f"{made} views made; it holds {memory(c)[6]} MiB, and peaked at {peak}",
            peak < 300,
        )


sys.exit(asyncio.run(main()))
