"""A cursor has workers on other nodes, and its transaction fails. Nobody can read it any more, so `remove` must not wait
for it. One that a savepoint brings back must keep all its rows. In the control the transactions are rolled back."""

import asyncio
import os
import sys

from cluster import cli
from lib import cluster, connect, verdict

ROWS = 110_000
OPEN = "DECLARE export CURSOR FOR TABLE t; FETCH 1 FROM export"


async def code_of(db, sql):
    [error] = await asyncio.gather(db.q(sql), return_exceptions=True)
    return error.code


async def main(c):
    plain, nested = await connect(c, 1), await connect(c, 1)
    await plain.q("CREATE TABLE t (id int PRIMARY KEY, body text)")
    body = "md5(g::text) || md5((-g)::text) || md5((g + 0.5)::text)"
    await plain.q(f"INSERT INTO t SELECT g, {body} FROM generate_series(1, {ROWS}) g")

    await nested.q(f"BEGIN; SAVEPOINT a; {OPEN}; SAVEPOINT b")
    assert await code_of(nested, "SELECT 1 / 0") == "22012"
    assert len(await nested.q("ROLLBACK TO b; FETCH ALL FROM export")) == ROWS - 1
    await plain.q("DECLARE held CURSOR WITH HOLD FOR TABLE t")

    await plain.q(f"BEGIN; {OPEN}")
    await nested.q(f"ROLLBACK TO a; {OPEN}")
    for db in plain, nested:
        assert [await code_of(db, sql) for sql in ("SELECT 1 / 0", "FETCH 1 FROM export")] == ["22012", "25P02"]
        if os.environ.get("CONTROL"):
            await db.q("ROLLBACK")
    for node in 8, 7:
        status, said = cli("remove", node, "--dir", c.dir(1))
        if status:
            return verdict("both are removed", (said, c.status(1)["notes"]), False)
        c.kill(node)
    got = len(await plain.q("ROLLBACK; FETCH ALL FROM held"))
    return verdict(ROWS, got, got == ROWS)


with cluster("--memory-mib 512 --row-cache-mib 16 --segment-kib 512") as c:
    sys.exit(asyncio.run(main(c)))
