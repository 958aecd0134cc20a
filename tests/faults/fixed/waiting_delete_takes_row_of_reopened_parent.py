"""A transaction moves a task into a project, and reopens that project. A purge of the tasks of closed projects waits for
it. The task must stay, as in PostgreSQL 18. CONTROL=1 writes the purge as a join."""

import asyncio
import os
import sys

from lib import ask, connect, verdict
from pg import PgError
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def say(conn, sql):
    """The rows, or the SQLSTATE."""
    try:
        return await conn.q(sql)
    except PgError as error:
        return error.code


async def begun(conn, sql):
    """Starts a statement, and gives it two seconds to end or to begin waiting."""
    task = asyncio.create_task(say(conn, sql))
    await asyncio.wait([task], timeout=2)
    return task


async def main(c):
    app, purge = await connect(c, 1), await connect(c, 2)
    await app.q(
        "CREATE TABLE projects (id int PRIMARY KEY, closed bool); INSERT INTO projects VALUES (1, true), (2, true)"
    )
    await app.q("CREATE TABLE tasks (id int PRIMARY KEY, project int); INSERT INTO tasks VALUES (7, 1)")
    await app.q("BEGIN; UPDATE projects SET closed = false WHERE id = 2; UPDATE tasks SET project = 2 WHERE id = 7")
    which = (
        "USING projects p WHERE p.id = project AND closed"
        if CONTROL
        else "WHERE project IN (SELECT id FROM projects WHERE closed)"
    )
    deleting = await begun(purge, f"DELETE FROM tasks {which}")
    await app.q("COMMIT")
    await deleting
    got = await ask(c, 3, "SELECT id, project FROM tasks")
    return verdict([["7", "2"]], got, got == [["7", "2"]])


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(asyncio.wait_for(main(c), 80)))
