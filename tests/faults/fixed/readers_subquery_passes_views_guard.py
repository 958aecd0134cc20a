"""A reader joins one row to a view whose condition calls a function. The reader's cast then runs first, and its
error prints a value that the view hides. The control names the view first."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def main(c):
    made = """CREATE TABLE allowed (name text PRIMARY KEY); INSERT INTO allowed VALUES ('mine');
    CREATE TABLE wanted (n int PRIMARY KEY); INSERT INTO wanted SELECT generate_series(1, 7);
    CREATE TABLE t (id int PRIMARY KEY, tenant text, v text);
    INSERT INTO t SELECT g, 'mine', '7' FROM generate_series(1, 400) g; INSERT INTO t VALUES (0, 'other', 'secret');
    CREATE VIEW mine AS SELECT * FROM t WHERE lower(tenant) = (SELECT max(name) FROM allowed)"""
    assert await ask(c, 1, made) == []
    parts = sorted(["(SELECT max(n) m FROM wanted) w", "mine"], reverse=CONTROL)
    got = await ask(c, 1, f"SELECT count(*) FROM {' JOIN '.join(parts)} ON v::int = m")
    return verdict(400, got, got == [["400"]])


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
