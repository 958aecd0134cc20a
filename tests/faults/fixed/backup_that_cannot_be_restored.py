"""`backup` succeeds and its checksums pass, but no `restore` of it can ever succeed, for any of its tables. A row
within the limit of 16 MiB can take over 32 MiB as COPY text, which is how `restore` sends it. With other legal
values `backup` itself fails every time, so the cluster can have no backup at all."""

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
        cases = [  # A column's type, and a value.
            ("text[]", f"ARRAY[repeat('\\', {1 if CONTROL else 9} * 1024 * 1024)]"),
            (
                "float8[]",
                f"(SELECT array_agg(random() * 1e-10) FROM generate_series(1, {100000 if CONTROL else 1700000}))",
            ),
        ]
        bad, check = 0, "SELECT md5(v::text), (SELECT count(*) FROM orders) FROM big"
        for n, (type, value) in enumerate(cases):
            await run(
                c,
                "DROP TABLE IF EXISTS orders, big",
                "CREATE TABLE orders AS SELECT 1 AS id",
                f"CREATE TABLE big (id int PRIMARY KEY, v {type})",
                f"INSERT INTO big SELECT 1, {value}",
            )
            before = await run(c, check)
            print(type, "backup:", backup := cli("backup", f"{c.root}/backup-{n}", "--url", c.url(1)))
            await run(c, "DROP TABLE orders, big")
            if backup[0] == 0:
                print(type, "restore:", cli("restore", f"{c.root}/backup-{n}", "--url", c.url(1)))
            after = await ask(c, 1, check)
            bad |= verdict(before, after, before == after)
        return bad


sys.exit(asyncio.run(main()))
