"""A team is renamed, which cascades to its members through (tenant, team). Their key (tenant, id) stays as it is, so
that must not wait for, or deadlock with, a transaction that adds children of theirs. In the control the key of members
lacks the tenant."""

import asyncio
import os
import sys

from lib import ask, connect, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
WAITERS = "SELECT count(*) FROM pg_stat_activity WHERE cardinality(pg_blocking_pids(pid)) > 0"


async def main(c):
    child, rename = await connect(c, 1), await connect(c, 2)
    key = "id" if CONTROL else "tenant, id"
    await child.q("CREATE TABLE teams (tenant int, team text, PRIMARY KEY (tenant, team))")
    await child.q(
        f"CREATE TABLE members (tenant int, id int, team text, PRIMARY KEY ({key}),"
        " FOREIGN KEY (tenant, team) REFERENCES teams ON UPDATE CASCADE)"
    )
    await child.q(f"CREATE TABLE posts (tenant int, id int, FOREIGN KEY ({key}) REFERENCES members)")
    await child.q("INSERT INTO teams VALUES (1, 'red'); INSERT INTO members VALUES (1, 1, 'red'), (1, 2, 'red')")
    await child.q("BEGIN; INSERT INTO posts VALUES (1, 2)")
    await rename.q("BEGIN; SELECT 1")
    renamed = asyncio.create_task(rename.q("UPDATE teams SET team = 'blue'; COMMIT"))
    while not renamed.done() and await ask(c, 2, WAITERS) != [["1"]]:
        await asyncio.sleep(0.05)
    await asyncio.wait([renamed], timeout=0.5)
    got = await asyncio.gather(child.q("INSERT INTO posts VALUES (1, 1); COMMIT"), renamed, return_exceptions=True)
    return verdict("both commit", got, got == [[], []])


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
