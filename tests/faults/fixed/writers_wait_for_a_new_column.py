"""ADD COLUMN on a table of many tablets makes no writer wait. A block that began beside it ends with the old columns, and
fails rather than drop a new value. It needs an idle machine, since the change is only patient for some seconds."""

import asyncio
import sys

from lib import ask, cluster, connect, verdict
from pg import PgError

ROWS = 30_000


async def until(c, node, sql, rows):
    async with asyncio.timeout(60):
        while await ask(c, node, sql) != rows:
            await asyncio.sleep(0.02)


async def outcome(conn, sql):
    try:
        return await asyncio.wait_for(conn.q(sql), 3)
    except PgError as error:
        return error.code
    except TimeoutError:
        return "waits"


async def main():
    with cluster("--memory-mib 512 --row-cache-mib 16 --split-kib 1 --segment-kib 16 --load-tasks 8") as c:
        assert await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY, n int, pad text)") == []
        fill = f"INSERT INTO t SELECT g, 0, md5(g::text) || md5((-g)::text) FROM generate_series(1, {ROWS}) g"
        assert await ask(c, 1, fill) == []
        await until(c, 1, "SELECT count(*) >= 80 FROM leasegrid.tablets WHERE table_name = 't'", [["t"]])
        early, late, loser, new = [await connect(c, node) for node in (1, 3, 4, 5)]

        await early.q("BEGIN; UPDATE t SET n = 1 WHERE id = 1")
        alter = asyncio.create_task(ask(c, 2, "ALTER TABLE t ADD COLUMN x int DEFAULT 7"))
        await until(c, 2, "SELECT FROM pg_stat_activity WHERE query LIKE 'ALTER%'", [[]])
        # Nothing shows when it begins to wait for that block, which it then does for 5 s.
        await asyncio.sleep(2)
        for conn, key in ((late, 2), (loser, 3)):
            if (got := await outcome(conn, f"BEGIN; UPDATE t SET n = 1 WHERE id = {key}")) != []:
                return verdict("a writer passes the change", got, False)
        await early.q("COMMIT")
        await until(c, 5, "SELECT x FROM t WHERE id = 1", [["7"]])

        steps = [
            # Defaults leave a tablet open to both.
            (new, "UPDATE t SET n = 2 WHERE id = 10000 RETURNING x", [["7"]]),
            (new, "INSERT INTO t VALUES (0, 0) RETURNING x", [["7"]]),
            (late, "UPDATE t SET n = n + 1, pad = '' WHERE id = 10000 RETURNING *", [["10000", "3", ""]]),
            (late, "INSERT INTO t VALUES (0, 5) ON CONFLICT (id) DO UPDATE SET n = excluded.n RETURNING n", [["5"]]),
            (late, "INSERT INTO t VALUES (-1, 0, '')", []),
            (late, "SAVEPOINT s; SELECT x FROM t WHERE id = 2", "40001"),
            (late, "ROLLBACK TO s", []),
            # A value does not.
            (new, "UPDATE t SET x = 8 WHERE id = 20000", []),
            (loser, "UPDATE t SET n = 1 WHERE id = 20000", "40001"),
            (loser, "ROLLBACK", []),
        ]
        wrong = [(sql, got) for conn, sql, right in steps if (got := await outcome(conn, sql)) != right]
        has_waited = not alter.done()
        await late.q("COMMIT")
        altered = await alter
        rows = "SELECT id, n, x FROM t WHERE id < 4 OR n <> 0 OR x <> 7 ORDER BY id"
        seen = {str(await ask(c, node, rows)) for node in c.members}
        right = [(-1, 0, 7), (0, 5, 7), (1, 1, 7), (2, 1, 7), (3, 0, 7), (10000, 3, 7), (20000, 0, 8)]
        expected = ([], True, [], {str([list(map(str, row)) for row in right])})
        return verdict(expected, got := (wrong, has_waited, altered, seen), got == expected)


sys.exit(asyncio.run(main()))
