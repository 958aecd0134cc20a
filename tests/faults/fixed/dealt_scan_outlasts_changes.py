"""A large scan's tablets are planned only as workers come to them. Cursors that have read one row must still give just their
snapshot's rows, after updates, deletions, a load, a migration and a takeover. Shrunk limits make this table large."""

import asyncio
import os
import sys

os.environ["LEASEGRID_TEST_SHRINK"] = "1"

from lib import ask, cluster, connect, verdict  # noqa: E402

ROWS, NOTE = 60_000, "repeat(md5(g::text), 8)"
QUERIES = {
    "SELECT id, v, note FROM t": lambda id, v: True,
    "SELECT id, v, note FROM t WHERE v >= 10000": lambda id, v: v >= 10000,
}
# Its own writes lie in every tablet, and in files that the second query's bounds exclude.
OWN = "UPDATE t SET v = v + 20000 WHERE id IN (SELECT generate_series(1, 60000, 1000))"


async def changes(c):
    for sql in [
        "UPDATE t SET v = -1 WHERE id % 7 = 0 AND id % 1000 <> 1",
        "DELETE FROM t WHERE id % 11 = 0 AND id % 1000 <> 1",
        f"INSERT INTO t SELECT g, g, {NOTE} FROM generate_series({ROWS + 1}, {ROWS + 10000}) g",
    ]:
        assert (got := await ask(c, 2, sql, 120)) == [], (sql, got)


async def opened(c, sql, workers, own=None):
    conn = await connect(c, 1)
    await conn.q(f"SET leasegrid.workers = {workers}; BEGIN")
    if own:
        await conn.q(own)
    await conn.q(f"DECLARE rest CURSOR FOR {sql}")
    return conn, await conn.q("FETCH 1 FROM rest")


async def finished(conn, first):
    rows = first + await conn.q("FETCH ALL FROM rest")
    await conn.q("ROLLBACK")
    return sorted((int(id), int(v)) for id, v, _ in rows)


async def main():
    with cluster("--segment-kib 64 --split-kib 1024 --memory-mib 1024 --row-cache-mib 16 --threads 2") as c:
        made = f"""CREATE TABLE t (id int PRIMARY KEY, v int, note text);
            INSERT INTO t SELECT g, g, {NOTE} FROM generate_series(1, {ROWS}) g"""
        assert (got := await ask(c, 1, made, 120)) == [], got
        all_rows = [(id, id) for id in range(1, ROWS + 1)]
        with_own = [(id, v + 20000 * (id % 1000 == 1)) for id, v in all_rows]
        wrong = []
        for sql, passes in QUERIES.items():
            if await finished(*await opened(c, sql, 3, OWN)) != [row for row in with_own if passes(*row)]:
                wrong.append(f"{sql}, over its own writes")

        # With no part listed at the start, the one worker is on the gateway, whose node does not fail.
        cursors = [await opened(c, sql, 1) for sql in QUERIES]
        await asyncio.sleep(5)
        await changes(c)
        assert (got := await ask(c, 2, "ALTER TABLE t ADD COLUMN added int DEFAULT 5", 60)) == [], got
        owners = await ask(
            c, 1, "SELECT owner FROM leasegrid.tablets WHERE table_name = 't' AND owner <> 1 ORDER BY start_key DESC"
        )
        c.kill(int(owners[0][0]))
        for (sql, passes), cursor in zip(QUERIES.items(), cursors, strict=True):
            if await finished(*cursor) != [row for row in all_rows if passes(*row)]:
                wrong.append(sql)
        return verdict("no wrong answer", wrong, not wrong)


sys.exit(asyncio.run(main()))
