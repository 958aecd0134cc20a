"""A block that has lost a lease must not learn of later rows from a statement that tests them and succeeds.

Its lease is revoked, and one transaction then writes that row and makes the test pass. The statement must fail with
55L01. CONTROL=1 revokes nothing, and the statement must then succeed."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
SETUP = """CREATE TABLE locked (id int PRIMARY KEY, n int); INSERT INTO locked VALUES (1, 0);
    CREATE DOMAIN amount AS int; CREATE TABLE t (id int PRIMARY KEY, n amount);
    CREATE TABLE child (t int REFERENCES t DEFERRABLE INITIALLY DEFERRED);
    CREATE MATERIALIZED VIEW inverse AS SELECT 1 / n FROM t"""
# What the block does before the loss, and after it. With the first rows, each would fail.
TESTS = [
    ("INSERT INTO child VALUES (3)", "SET CONSTRAINTS ALL IMMEDIATE"),
    ("", "ALTER TABLE t ADD CHECK (n > 0)"),
    ("", "ALTER DOMAIN amount ADD CHECK (VALUE > 0)"),
    ("", "CREATE UNIQUE INDEX ON t (n)"),
    ("", "REFRESH MATERIALIZED VIEW inverse"),
]


async def main(c):
    block, other, got = await connect(c, 1), await connect(c, 2), {}
    await other.q(SETUP)
    for before, test in TESTS:
        await other.q("DELETE FROM t; INSERT INTO t VALUES (1, 0), (2, 0)")
        await block.q(f"BEGIN; SELECT lease_acquire('locked', 1, ttl => '1 min'); TABLE locked; {before}")
        if not CONTROL:
            await other.q("SELECT lease_revoke('locked', 1)")
        passes = "" if CONTROL else "UPDATE locked SET n = n + 1;"
        await other.q(f"{passes} DELETE FROM t; INSERT INTO t VALUES (3, 3)")
        try:
            got[test] = await block.q(test)
        except PgError as error:
            got[test] = error.code
        await block.q("ROLLBACK; SELECT lease_release()")
    expected = [] if CONTROL else "55L01"
    return verdict(expected, got, all(answer == expected for answer in got.values()))


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
