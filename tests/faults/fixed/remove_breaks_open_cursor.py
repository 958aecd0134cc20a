"""`remove` must wait for a cursor that has workers on that node, or the next FETCH fails with 58000. It must say so,
and end once the cursor has. In the control no node is removed."""

import asyncio
import os
import sys

from cluster import cli
from lib import cluster, connect, verdict
from pg import PgError

ROWS = 110_000


async def main(c):
    reader = await connect(c, 1)
    await reader.q("CREATE TABLE t (id int PRIMARY KEY, body text)")
    body = "md5(g::text) || md5((-g)::text) || md5((g + 0.5)::text)"
    await reader.q(f"INSERT INTO t SELECT g, {body} FROM generate_series(1, {ROWS}) g")
    rows = await reader.q("BEGIN; DECLARE export CURSOR FOR SELECT * FROM t; FETCH 1000 FROM export")
    await asyncio.sleep(4)  # Until its snapshot is kept.
    status = 0
    for node in [] if os.environ.get("CONTROL") else [8, 7]:
        status, said = cli("remove", node, "--dir", c.dir(1), timeout=20)
        print(said.strip())
        if status:
            assert any(f"node {node} has workers" in note for note in c.status(1)["notes"])
            break
        c.kill(node)
    try:
        got = len(rows + await reader.q("FETCH ALL FROM export"))
    except PgError as error:
        got = str(error)
    if status:
        await reader.q("ROLLBACK")
        assert cli("remove", node, "--dir", c.dir(1))[0] == 0
    return verdict(ROWS, got, got == ROWS)


with cluster("--memory-mib 512 --row-cache-mib 16 --segment-kib 512") as c:
    sys.exit(asyncio.run(main(c)))
