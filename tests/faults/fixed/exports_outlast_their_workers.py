"""Cursors give exactly their rows, and in their order, while every other node in turn is stopped or killed. The scan is
too large for its receipts, so it goes on in slices. In the control no node restarts."""

import asyncio
import os
import signal
import sys

from lib import cluster, connect, verdict
from pg import PgError

ROWS = 300_000
# Each has equal rows, or rows that differ only in their form.
QUERIES = {
    "scan": "SELECT k / 3, CASE WHEN k % 2 = 0 THEN 1.0 ELSE 1.00 END, nullif(k % 3 % 2, 0) FROM t",
    "pairs": "SELECT a.g, b.k / 2 FROM t a JOIN t b ON a.k = b.k + 1 WHERE a.k % 5 = 0",
    "groups": "SELECT k / 10, count(*), max(body) FROM t GROUP BY 1",
    "sorted": "SELECT g, k % 7 FROM t WHERE k % 5 = 0 ORDER BY g",
    "ranked": "SELECT k, rank() OVER (PARTITION BY g ORDER BY k) FROM t WHERE k % 5 = 0 ORDER BY k",
}


async def restart(c, node):
    if node == 2:
        c.signal(node, signal.SIGTERM)
        assert await asyncio.to_thread(c.procs[node].wait) == 0
    c.kill(node)
    c.start(node)
    assert not (problems := await asyncio.to_thread(c.wait_healthy, 120)), problems


async def main(c):
    reader, writer = await connect(c, 1), await connect(c, 1)
    await reader.q(f"CREATE TABLE t (k int PRIMARY KEY, g int, body text); SET leasegrid.workers = {len(c.members)}")
    await reader.q(f"INSERT INTO t SELECT k, k % 100, md5(k::text) FROM generate_series(1, {ROWS}) k")
    expected = {name: await reader.q(query) for name, query in QUERIES.items()}
    assert len(expected["scan"]) == ROWS
    await reader.q("BEGIN;" + "".join(f"DECLARE {name} CURSOR FOR {query};" for name, query in QUERIES.items()))
    got = {name: await reader.q(f"FETCH 10 FROM {name}") for name in QUERIES}
    await writer.q("DELETE FROM t WHERE k % 1000 = 0")
    await asyncio.sleep(4)  # Until their snapshots are kept.
    try:
        for node in c.members[1:]:
            if not os.environ.get("CONTROL"):
                await restart(c, node)
            for name, rows in got.items():
                rows += await reader.q(f"FETCH {len(expected[name]) // len(c.members)} FROM {name}")
        for name, rows in got.items():
            rows += await reader.q(f"FETCH ALL FROM {name}")
    except PgError as error:
        return verdict("all rows", error, False)
    wrong = [name for name in QUERIES if sorted(map(str, got[name])) != sorted(map(str, expected[name]))]
    wrong += [name for name in ("sorted", "ranked") if [r[0] for r in got[name]] != [r[0] for r in expected[name]]]
    return verdict("no cursor with wrong rows", wrong, not wrong)


with cluster("--memory-mib 1024 --row-cache-mib 16 --query-memory-mib 32 --segment-kib 256") as c:
    sys.exit(asyncio.run(main(c)))
