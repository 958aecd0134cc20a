"""A table has a column of a domain with a default, and an index that 0.4.0 allowed but that is not immutable. Its
backup must restore. The control has no such index."""

import asyncio
import os
import sys
import tempfile

from cluster import cli
from lib import ask, cluster, verdict

SMALL = "--memory-mib 256 --row-cache-mib 16"
SETUP = """CREATE TYPE mood AS ENUM ('sad', 'ok'); CREATE DOMAIN pos AS int CHECK (VALUE > 0) DEFAULT 1;
    CREATE TABLE t (id int PRIMARY KEY, n pos, m mood); INSERT INTO t VALUES (1, 2, 'ok')"""
OLD_INDEX = "SET leasegrid.restoring = on; CREATE INDEX ON t (id) WHERE m = enum_last(NULL::mood)"

with tempfile.TemporaryDirectory() as root:
    with cluster(SMALL, 6) as c:
        for sql in [SETUP] if os.environ.get("CONTROL") else [SETUP, OLD_INDEX]:
            assert (answer := asyncio.run(ask(c, 1, sql))) == [], answer
        assert (made := cli("backup", f"{root}/backup", "--url", c.url(1)))[0] == 0, made
    with cluster(SMALL, 6) as c:
        code, shown = cli("restore", f"{root}/backup", "--url", c.url(1), "--highest-token", 0)
        print(shown)
        got = code, asyncio.run(ask(c, 1, "TABLE t"))
expected = 0, [["1", "2", "ok"]]
sys.exit(verdict(expected, got, got == expected))
