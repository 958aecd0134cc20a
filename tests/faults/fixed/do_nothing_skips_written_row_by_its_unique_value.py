"""A transaction updates a tag, adds another, and then deletes the first. Meanwhile a DO NOTHING names both. It must
wait for the written row and insert it again, as in PostgreSQL. But it skips both, though they never stood side by side.
In the control the table has no unique column beside its key."""

import asyncio
import os
import sys

from lib import ask, connect, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def main(c):
    writer, got = await connect(c, 1), []
    await writer.q(f"CREATE TABLE tags (id int PRIMARY KEY, name text {'' if CONTROL else 'UNIQUE'}, n int)")
    for target in [""] if CONTROL else ["", "(name)"]:
        await writer.q("DELETE FROM tags; INSERT INTO tags VALUES (1, 'a')")
        await writer.q("BEGIN; UPDATE tags SET n = 1 WHERE id = 1; INSERT INTO tags VALUES (9, 'z')")
        insert = f"INSERT INTO tags VALUES (1, 'a'), (9, 'z') ON CONFLICT {target} DO NOTHING"
        waiter = asyncio.create_task((await connect(c, 2)).q(insert))
        await asyncio.sleep(1)
        await writer.q("DELETE FROM tags WHERE id = 1; COMMIT")
        await waiter
        got += await ask(c, 3, "SELECT string_agg(name, ',' ORDER BY id) FROM tags")
    return verdict("a,z each time", got, all(row == ["a,z"] for row in got))


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(asyncio.wait_for(main(c), 60)))
