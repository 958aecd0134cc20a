"""A tablet keeps 64 snapshots, so a planned move fails the cursors of further ones with 72000. The control has few."""

import asyncio
import os
import signal
import sys

from lib import ask, cluster, connect, verdict

CONTROL = os.environ.get("CONTROL") == "1"


async def main(c):
    assert await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY, n int, pad text)") == []
    # Enough that the move flushes them.
    assert await ask(c, 1, "INSERT INTO t SELECT g, 0, repeat('x', 1000) FROM generate_series(1, 2200) g") == []
    owner = int((await ask(c, 1, "SELECT owner FROM leasegrid.tablets WHERE table_name = 't'"))[0][0])
    writer, *readers = [await connect(c, owner % 7 + 1) for _ in range(9 if CONTROL else 141)]
    for reader in readers:
        await reader.q("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT n FROM t WHERE id = 1")
        await writer.q("UPDATE t SET n = n + 1 WHERE id = 1")
    await asyncio.sleep(6)
    c.signal(owner, signal.SIGTERM)
    assert c.procs[owner].wait() == 0
    got = await asyncio.gather(
        *(reader.one("DECLARE rows CURSOR FOR SELECT n FROM t WHERE id = 1; FETCH rows") for reader in readers),
        return_exceptions=True,
    )
    failed = [answer for n, answer in enumerate(got) if answer != str(n)]
    return verdict("each cursor reads its row", f"{len(failed)} fail: {failed[:1]}", not failed)


with cluster("--memory-mib 256 --row-cache-mib 16", 7) as c:
    sys.exit(asyncio.run(main(c)))
