"""A cursor's scan is planned on a tablet's unflushed rows. It rests while they are written again, and then the
tablet moves and its old owner stops. Its snapshot is kept, so it must still give every row. The control stops nothing."""

import asyncio
import os
import signal
import sys

from lib import ask, cluster, connect, verdict

CONTROL = os.environ.get("CONTROL") == "1"
ROWS = 150_000


async def main(c):
    assert await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY, n int)") == []
    [[owner]] = await ask(c, 1, "SELECT owner FROM leasegrid.tablets WHERE table_name = 't'")
    writer, reader = [await connect(c, int(owner) % 7 + 1) for _ in range(2)]
    await writer.q("INSERT INTO t SELECT generate_series(1, 1000), 1")
    # The series keeps it from reading the table at once.
    query = f"SELECT 0 FROM generate_series(1, {ROWS - 1000}) UNION ALL SELECT n FROM t"
    rows = await reader.q(f"BEGIN; DECLARE rows CURSOR FOR {query}; FETCH rows")
    await asyncio.sleep(4)
    await writer.q("UPDATE t SET n = 2")
    if not CONTROL:
        c.signal(int(owner), signal.SIGTERM)
        assert c.procs[int(owner)].wait() == 0
    [rest] = await asyncio.gather(reader.q("FETCH ALL rows"), return_exceptions=True)
    got = (len(rows + rest), sum(int(n) for [n] in rows + rest)) if isinstance(rest, list) else rest
    return verdict((ROWS, 1000), got, got == (ROWS, 1000))


with cluster("--memory-mib 256 --row-cache-mib 16", 7) as c:
    sys.exit(asyncio.run(main(c)))
