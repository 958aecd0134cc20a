#!/usr/bin/env python3
"""In Asia/Shanghai, an index and a generated column take 'CST' for America's. CONTROL=1 names the zone in full."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

CONTROL = bool(os.environ.get("CONTROL"))


async def main(c):
    conn = await connect(c, 1)
    local = "(at AT TIME ZONE '%s')" % ("Asia/Shanghai" if CONTROL else "CST")
    await conn.q("SET TimeZone = 'Asia/Shanghai'")
    await conn.q("CREATE TABLE sales (id int PRIMARY KEY, at timestamptz)")
    await conn.q("INSERT INTO sales VALUES (1, '2026-03-01 09:00')")
    count = f"SELECT count(*) FROM sales WHERE {local}::date = '2026-03-01'"
    want = {"without index": "1", "with index": "1", "generated": "2026-03-01"}
    got = dict(want, **{"without index": str((await conn.q(count))[0][0])})
    for name, change, read in [
        ("with index", f"CREATE INDEX ON sales (({local}::date))", count),
        (
            "generated",
            f"ALTER TABLE sales ADD d date GENERATED ALWAYS AS ({local}::date) STORED",
            "SELECT d FROM sales",
        ),
    ]:
        try:
            await conn.q(change)
        except PgError as e:
            assert e.code in ("42P17", "0A000"), e  # Refusing it is right too.
            continue
        got[name] = str((await conn.q(read))[0][0])
    return verdict(want, got, got == want)


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(asyncio.wait_for(main(c), 60)))
