"""A REPEATABLE READ snapshot stays exact while a table is rewritten past its owner's memory, and through the deaths
of owners, before and after a flush."""

import asyncio
import sys

from lib import ask, cluster, connect, verdict
from pg import PgError

ROWS = 2000
DIGEST = "SELECT count(*), sum(n), sum(length(pad)) FROM {}"


async def kill_owner(c, table, reader):
    owners = f"SELECT owner FROM leasegrid.tablets WHERE table_name = '{table}'"
    owner = int((await ask(c, reader, owners))[0][0])
    if owner != reader:
        c.kill(owner)
        assert not isinstance(await ask(c, reader, DIGEST.format(table)), str)
        c.start(owner)
        assert not (problems := c.wait_healthy(60)), problems


async def main():
    with cluster("--memory-mib 128 --row-cache-mib 16", 7) as c:
        for table in ("quiet", "busy"):
            rows = f"SELECT g, 1, repeat('x', 100) FROM generate_series(1, {ROWS}) g"
            made = f"CREATE TABLE {table} (id int PRIMARY KEY, n int, pad text); INSERT INTO {table} {rows}"
            assert await ask(c, 1, made) == []
        owners = await ask(c, 1, "SELECT owner FROM leasegrid.tablets WHERE table_name IN ('quiet', 'busy')")
        via = next(node for node in c.members if str(node) not in [owner for [owner] in owners])
        reader, writer = await connect(c, via), await connect(c, via)
        await reader.q("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        await asyncio.sleep(5)

        await writer.q("UPDATE quiet SET n = 2 WHERE id % 2 = 0; DELETE FROM quiet WHERE id % 3 = 0")
        for _ in range(2):
            await kill_owner(c, "quiet", via)
        await writer.q("DELETE FROM busy WHERE id > 1000")
        for _ in range(600):
            await writer.q("UPDATE busy SET n = n + 1, pad = repeat('y', 200000) WHERE id = 1")
        await asyncio.sleep(6)

        async def read():
            queries = [DIGEST, "SELECT n, length(pad) FROM {} WHERE id IN (1, 6, 2000)"]
            return [await reader.q(query.format(table)) for table in ("quiet", "busy") for query in queries]

        expected = [[(str(ROWS), str(ROWS), str(100 * ROWS))], [("1", "100")] * 3] * 2
        try:
            got = [await read()]
            await kill_owner(c, "busy", via)
            got.append(await read())
        except PgError as error:
            return verdict(expected, error, False)
        got = [[[tuple(row) for row in rows] for rows in each] for each in got]
        return verdict([expected] * 2, got, got == [expected] * 2)


sys.exit(asyncio.run(main()))
