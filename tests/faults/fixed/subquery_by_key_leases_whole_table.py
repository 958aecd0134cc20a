"""A SERIALIZABLE query reads one row of `prices` by its key, in a subquery or a `WITH` query that the engine runs. It must hold up
the writers of that row, and of no other. Where the key comes from the outer row, it must still hold that one."""

import asyncio
import sys

from lib import ask, connect, verdict
from shared import shared_cluster

BRANCH = "SELECT CASE WHEN n > 0 THEN (SELECT 10 / n FROM prices p WHERE {}) END FROM items i"
BY_KEY = [
    "WITH a AS (SELECT id, nextval('s') FROM items WHERE id = 1) SELECT *, (SELECT n FROM prices WHERE id = 1) FROM a",
    "WITH p AS MATERIALIZED (SELECT n FROM prices WHERE id = 1) SELECT * FROM items, p, p AS again",
    BRANCH.format("p.id = 1"),
    BRANCH.format("p.id = 1 AND p.n <= i.n"),
]
BY_OUTER_ROW = [BRANCH.format("p.id = i.id"), BRANCH.format("p.id = 9 OR p.id = i.id")]


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        reader, wrong = await connect(c, 1), []
        await reader.q(
            "CREATE SEQUENCE s; CREATE TABLE items (id int PRIMARY KEY, n int); CREATE TABLE prices (id int PRIMARY KEY, n int);"
            "INSERT INTO items VALUES (1, 1); INSERT INTO prices VALUES (1, 1), (2, 2)"
        )
        for workers in 0, 2:
            for query in BY_KEY + BY_OUTER_ROW:
                await reader.q(f"SET leasegrid.workers = {workers}")
                assert len(await reader.q(f"BEGIN ISOLATION LEVEL SERIALIZABLE; {query}")) == 1
                read, other = [
                    await ask(c, 2, f"SELECT n FROM prices WHERE id = {key} FOR UPDATE NOWAIT") for key in (1, 2)
                ]
                await reader.q("COMMIT")
                if "55P03" not in read or (query in BY_KEY and other != [["2"]]):
                    wrong.append((workers, query, read, other))
        return verdict("only the row that was read is held", "\n".join(map(str, wrong)), not wrong)


sys.exit(asyncio.run(main()))
