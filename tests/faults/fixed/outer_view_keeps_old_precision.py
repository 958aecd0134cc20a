"""A view's computed `numeric` may change its precision when it is replaced. A view of that view went on declaring the
old one, until a backup was restored. In the control the inner view is not replaced."""

import asyncio
import os
import sys

from cluster import cli
from lib import PORT, ask, cluster, verdict

FLAGS = "--memory-mib 256 --row-cache-mib 8 --threads 1"
DECLARED = """SELECT format_type(atttypid, atttypmod) FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
    WHERE relname IN ('outside', 'top') ORDER BY relname"""


async def main():
    with cluster(FLAGS, 6) as c, cluster(FLAGS, 6, PORT + 10) as fresh:
        made = """CREATE TABLE t (a numeric(10, 2)); INSERT INTO t VALUES (1.25);
            CREATE VIEW inside AS SELECT a + 1 AS x FROM t; CREATE VIEW outside AS SELECT x FROM inside;
            CREATE VIEW top (y) AS SELECT x + 1 FROM outside"""
        assert await ask(c, 1, made) == []
        if os.environ.get("CONTROL") != "1":
            assert await ask(c, 1, "CREATE OR REPLACE VIEW inside AS SELECT a * a AS x FROM t") == []
        assert cli("backup", f"{c.root}/backup", "--url", c.url(1))[0] == 0
        assert cli("restore", "--trust-dates", f"{c.root}/backup", "--url", fresh.url(1))[0] == 0
        before, after = [[await ask(one, 1, sql) for sql in (DECLARED, "TABLE outside")] for one in (c, fresh)]
        return verdict(before, after, before == after)


sys.exit(asyncio.run(main()))
