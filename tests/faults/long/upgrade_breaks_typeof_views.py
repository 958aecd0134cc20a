"""pg_typeof was text in both releases. Their views that mix it with a quoted word, or aggregate it, fail after an
upgrade, and those that order it give another answer. The control casts it to text."""

import asyncio
import os
import sys

import cluster as harness
from lib import ask, cluster, verdict

CONTROL = os.environ.get("CONTROL") == "1"
OLD, NEW = os.environ["LEASEGRID_OLD"], harness.BIN
TYPE = "pg_typeof({})::text" if CONTROL else "pg_typeof({})"
A, D = TYPE.format("a"), TYPE.format("d")
VIEWS = [
    f"CASE WHEN a > 0 THEN {A} ELSE 'none' END FROM t",
    f"{A} FROM t UNION ALL SELECT 'total' ORDER BY 1",
    f"string_agg({A}, ',') FROM t",
    f"{A} IN ('int', 'integer') FROM t",
    f"greatest({A}, {D}) FROM t",
]
MADE = ["CREATE TABLE t (a int, d date)", "INSERT INTO t VALUES (1, NULL)"]
MADE += [f"CREATE VIEW v{n} AS SELECT {view}" for n, view in enumerate(VIEWS)]
ASKED = [f"SELECT * FROM v{n}" for n in range(len(VIEWS))]


async def main():
    harness.BIN = OLD
    with cluster("--row-cache-mib 16", 6) as c:
        for sql in MADE:
            assert (said := await ask(c, 1, sql)) == [], said
        before = [await ask(c, 1, sql) for sql in ASKED]
        assert not any(isinstance(said, str) for said in before), before
        c.stop()
        harness.BIN = NEW
        for i in c.members:
            c.start(i)
        assert not (problems := c.wait_healthy(60)), problems
        after = [await ask(c, 1, sql) for sql in ASKED]
        return verdict(before, after, before == after)


sys.exit(asyncio.run(main()))
