"""An index calls bucket(int), which has an overload for bigint. The column becomes a bigint, so the index now holds the
overload's results. That function must then be neither replaced nor dropped, or else searches go wrong and no backup
restores. A refusal of the new type is right too. With CONTROL=1 the column is a bigint from the start."""

import asyncio
import os
import sys

from cluster import cli
from lib import ask, cluster, verdict

FUNCTION = "CREATE OR REPLACE FUNCTION bucket(n {}) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT (n % {})::int'"
SETUP = f"""{FUNCTION.format("int", 10)}; {FUNCTION.format("bigint", 10)};
    CREATE TABLE t (id int PRIMARY KEY, n {"bigint" if os.environ.get("CONTROL") else "int"}); CREATE INDEX ON t (bucket(n));
    INSERT INTO t SELECT g, g FROM generate_series(1, 20) g"""
SEARCH = "SELECT id FROM t WHERE {} = 3 ORDER BY 1"


async def main(c):
    where = [f"{c.root}/backup", "--url", c.url(1)]
    assert (said := await ask(c, 1, SETUP)) == [], said
    for change in "ALTER TABLE t ALTER n TYPE bigint", FUNCTION.format("bigint", 7):
        print(change[:40], "->", await ask(c, 1, change) or "done")
    indexed, scanned = [await ask(c, 2, SEARCH.format(key)) for key in ("bucket(n)", "bucket(n) + 0")]
    print("DROP FUNCTION ->", await ask(c, 1, "DROP FUNCTION bucket(bigint)") or "done")
    assert (said := cli("backup", *where))[0] == 0, said
    assert await ask(c, 1, "DROP TABLE t; DROP FUNCTION IF EXISTS bucket(int), bucket(bigint)") == []
    print(*(said := cli("restore", *where)))
    return verdict(
        (scanned, "restored"), got := (indexed, "refused" if said[0] else "restored"), got == (scanned, "restored")
    )


with cluster("--memory-mib 256 --row-cache-mib 16 --threads 1", 6) as c:
    sys.exit(asyncio.run(main(c)))
