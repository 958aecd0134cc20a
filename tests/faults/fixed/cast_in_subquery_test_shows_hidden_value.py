"""A cast on the left of IN (SELECT ..) runs before a view's condition `= ANY (ARRAY(SELECT ..))`, and its error prints
a value that the view hides. The control's view uses IN."""

import asyncio
import os
import sys

from lib import ask, connect, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def main(c):
    guard = "IN (SELECT name FROM allowed)" if CONTROL else "= ANY (ARRAY(SELECT name FROM allowed))"
    db = await connect(c, 1)
    await db.q("CREATE TABLE allowed (name text PRIMARY KEY); INSERT INTO allowed VALUES ('mine')")
    await db.q("CREATE TABLE wanted (n int PRIMARY KEY); INSERT INTO wanted SELECT generate_series(1, 30)")
    await db.q("CREATE TABLE t (id int PRIMARY KEY, tenant text, v text)")
    await db.q("INSERT INTO t SELECT g, 'mine', '7' FROM generate_series(1, 400) g")
    await db.q("INSERT INTO t VALUES (0, 'other', 'secret')")
    await db.q(f"CREATE VIEW mine AS SELECT * FROM t WHERE tenant {guard}")
    got = await ask(c, 1, "SELECT count(*) FROM mine WHERE v::int IN (SELECT n FROM wanted)")
    return verdict(400, got, got == [["400"]])


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
