#!/usr/bin/env python3
"""A condition of 900 bytes takes all memory while it is planned. CONTROL=1 tests a column that is in no key."""

import asyncio
import os
import sys

from lib import ask, cluster, connect, verdict, watched

CONTROL = bool(os.environ.get("CONTROL"))


async def main(c):
    conn = await connect(c, 1)
    await conn.q("CREATE TABLE t (id int PRIMARY KEY, other int)")
    await conn.q("INSERT INTO t VALUES (1, 1)")
    x = "other" if CONTROL else "id"
    condition = f"{x} > 0"
    for i in range(25):
        condition = f"(({condition} OR {x}={i}) AND ({x}<{100 + i} OR {x}>{200 + i}))"
    query = f"SET statement_timeout = 1000; SELECT count(*) FROM t WHERE {condition}"
    # A node that passes the cap is killed, to spare the machine.
    answer, peak = await watched(c, ask(c, 1, query, 30), cap=1500)
    is_answer = answer == [["1"]] or any(code in answer for code in ("53200", "54001", "57014"))
    return verdict(
        "an answer or a refusal, near the budget of 256 MiB", f"{answer}, at {peak} MiB", is_answer and peak < 1000
    )


with cluster("--memory-mib 256 --row-cache-mib 16", nodes=6) as c:
    sys.exit(asyncio.run(asyncio.wait_for(main(c), 80)))
