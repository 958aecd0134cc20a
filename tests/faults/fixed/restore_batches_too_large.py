"""The backup of an ordinary table cannot be restored into the very cluster that it came from. `restore` sizes its
transactions by 4 MiB of text, whatever the number of rows and indexes. With narrow rows that is a quarter of a
million rows and over a million index entries in one transaction, which fails with 53200 on a budget of 512 MiB (the
default of `leasegrid up` on a machine of 8 GiB). No flag changes the size. The same table with a padding column,
several times as large, restores."""

import asyncio
import os
import sys

from cluster import cli
from lib import ask, cluster, verdict

CONTROL = os.environ.get("CONTROL")
FLAGS = "--memory-mib 512 --row-cache-mib 16 --threads 1"


async def run(c, *statements):
    for sql in statements:
        assert not isinstance(got := await ask(c, 1, sql), str), (sql[:80], got)
    return got


async def main():
    with cluster(FLAGS, 6) as c:
        pad = ", repeat('x', 100) AS pad" if CONTROL else ""
        for sql in (
            f"CREATE TABLE t AS SELECT g AS id, g % 10 AS a, g % 7 AS b, g % 50 AS c, g % 2 = 0 AS d{pad} FROM generate_series(1, 520000) g",
            "ALTER TABLE t ADD PRIMARY KEY (id)",
            *(f"CREATE INDEX ON t ({key})" for key in ("a", "b", "c", "d, a")),
        ):
            assert (got := await ask(c, 1, sql, 100)) == [], got
        print(cli("backup", f"{c.root}/backup", "--url", c.url(1), timeout=100))
        await run(c, "DROP TABLE t")
        print(cli("restore", f"{c.root}/backup", "--url", c.url(1), timeout=200))
        got = await ask(c, 1, "SELECT count(*) FROM t")
        return verdict([["520000"]], got, got == [["520000"]])


sys.exit(asyncio.run(main()))
