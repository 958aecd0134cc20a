"""A join's sample misses the last fiftieth of a table, which a time picks. So few rows are then expected of it that the
join shuffles the wrong side. Plans are made several times, since a starved host may give up on a sample."""

import asyncio
import re
import sys

from lib import ask, cluster, verdict

JOIN = "EXPLAIN SELECT count(*) FROM t JOIN kinds USING (kind) WHERE at >= 1176001"


async def main():
    with cluster("--segment-kib 1024 --split-kib 1000000 --memory-mib 512 --row-cache-mib 16 --threads 1", 6) as c:
        made = """CREATE TABLE t (id bigint PRIMARY KEY, at bigint, kind int); CREATE TABLE kinds (kind int PRIMARY KEY);
            INSERT INTO kinds SELECT generate_series(0, 99); INSERT INTO t SELECT g, g, g % 100 FROM generate_series(1, 1200000) g"""
        assert await ask(c, 1, made, 120) == []
        expected = []
        for _ in range(10):
            plan = "\n".join(row[0] for row in await ask(c, 1, JOIN, 60))
            expected.append(int(re.search(r"Scan t .*expected rows=(\d+)", plan)[1]))
        return verdict("12000 or more of its 24000 rows are expected", min(expected), min(expected) >= 12000)


sys.exit(asyncio.run(main()))
