"""Three levels of arrays of rows, 5 MB in all, can be written as JSON and as text within a budget of 384 MiB.
The control builds the outer level with `json_agg`."""

import asyncio
import os
import sys

from lib import ask, cluster, verdict

MADE = "CREATE TABLE w AS SELECT g id, g % 1000 k, md5(g::text) || repeat('x', 200) s FROM generate_series(1, 19999) g"
NESTED = """SELECT a, array_agg(ROW(k, y)) x
    FROM (SELECT k % 10 a, k, array_agg(ROW(id, s)) y FROM w GROUP BY k) q GROUP BY a"""
FORMS = ["to_json(array_agg(ROW(a, x)))", "array_agg(ROW(a, x))"]
if os.environ.get("CONTROL") == "1":
    FORMS = ["json_agg(ROW(a, x))"]


async def main():
    with cluster("--memory-mib 384 --threads 1", 6) as c:
        assert await ask(c, 1, MADE) == []
        got = [await ask(c, 1, f"SELECT length({form}::text) > 4600000 FROM ({NESTED}) z") for form in FORMS]
        return verdict("each is over 4.6 MB long", got, got == [[["t"]]] * len(FORMS))


sys.exit(asyncio.run(main()))
