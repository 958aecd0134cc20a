"""A column that CREATE TABLE AS makes from any_value(x), or from a cast written as date(x), must have the plain type.
It keeps the precision or domain of x, so later writes are rounded or refused. CONTROL=1 uses max(x) and x::date."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

TIME, DAY = ("max(at)", "d::date") if os.environ.get("CONTROL") == "1" else ("any_value(at)", "date(d)")


async def main(c):
    assert await ask(c, 1, "CREATE DOMAIN due AS date NOT NULL; CREATE TABLE s (at timestamp(0), d due)") == []
    assert await ask(c, 1, f"CREATE TABLE a AS SELECT {TIME} FROM s; CREATE TABLE b AS SELECT {DAY} FROM s") == []
    got = [
        await ask(c, 1, "INSERT INTO a VALUES ('2027-01-01 00:00:00.4') RETURNING *"),
        await ask(c, 1, "INSERT INTO b VALUES (NULL) RETURNING *"),
    ]
    return verdict(expected := [[["2027-01-01 00:00:00.4"]], [[None]]], got, got == expected)


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
