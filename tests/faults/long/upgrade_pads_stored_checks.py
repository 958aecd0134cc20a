"""After an upgrade from either release, a stored CHECK or view that merges char(n) values sees their padding. The check
refuses rows that it took, its own stored rows can no longer be updated, and the view loses rows with no error.
The control has varchar columns."""

import asyncio
import os
import sys

import cluster as harness
from lib import ask, cluster, verdict

CONTROL = os.environ.get("CONTROL") == "1"
OLD, NEW = os.environ["LEASEGRID_OLD"], harness.BIN
TYPE = "varchar" if CONTROL else "char"
MADE = [
    f"CREATE TABLE t (id int PRIMARY KEY, n int, code {TYPE}(5) CHECK (coalesce(code, 'A') ~ '^[A-Z]+$'))",
    "INSERT INTO t VALUES (1, 0, 'AB')",
    "CREATE VIEW v AS SELECT id FROM t WHERE coalesce(code, '') LIKE '%B'",
]
ASKED = [
    "SELECT * FROM v",
    "UPDATE t SET n = 1 RETURNING id",
    "BEGIN; INSERT INTO t VALUES (2, 0, 'CD'); ROLLBACK",
]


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
