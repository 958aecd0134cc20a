"""A block that has lost a lease must not learn of a later definition from a statement that needs it and succeeds.

Its lease is revoked, and one transaction then writes that row and makes a table and a type. The statement must fail with
55L01, and a savepoint must still undo it. CONTROL=1 revokes nothing, and the statement must then succeed."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
# Each would fail before the loss.
STATEMENTS = [
    "CREATE TABLE child (later int REFERENCES later)",
    "CREATE TABLE copied AS TABLE later WITH NO DATA",
    "CREATE VIEW shown AS TABLE later",
    "ALTER TYPE mood RENAME VALUE 'glad' TO 'happy'",
    "COMMENT ON TABLE later IS 'here'",
    "GRANT SELECT ON later TO PUBLIC",
    "REINDEX TABLE later",
    "TRUNCATE later",
    "DROP TABLE later",
    "LOCK TABLE later",
    "ANALYZE later",
    "DECLARE c CURSOR FOR TABLE later",
    "PREPARE p AS TABLE later",
]
DEFINE = "CREATE TABLE later (id int PRIMARY KEY); CREATE TYPE mood AS ENUM ('glad')"


async def main(c):
    block, other, got = await connect(c, 1), await connect(c, 2), {}
    await other.q("CREATE TABLE locked (id int PRIMARY KEY, n int); INSERT INTO locked VALUES (1, 0)")
    for statement in STATEMENTS:
        await block.q("BEGIN; SELECT lease_acquire('locked', 1, ttl => '1 min'); TABLE locked; SAVEPOINT s")
        if not CONTROL:
            await other.q("SELECT lease_revoke('locked', 1)")
        await other.q(DEFINE if CONTROL else f"UPDATE locked SET n = n + 1; {DEFINE}")
        try:
            got[statement] = await block.q(statement)
        except PgError as error:
            got[statement] = error.code
        await block.q("ROLLBACK TO s; SAVEPOINT t; RELEASE t; ROLLBACK; SELECT lease_release()")
        await other.q("DROP TABLE later; DROP TYPE mood")
    expected = [] if CONTROL else "55L01"
    return verdict(expected, got, all(answer == expected for answer in got.values()))


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
