"""A SERIALIZABLE transaction gets the same answer twice, or fails. Between its reads another session (1) replaces the view
that it read, or (2) swaps the table in whose index it found nothing. The control is at REPEATABLE READ."""

import asyncio
import os
import sys

from lib import ask, connect, verdict
from pg import PgError
from shared import shared_cluster

LEVEL = "REPEATABLE READ" if os.environ.get("CONTROL") == "1" else "SERIALIZABLE"
CASES = {
    "SELECT count(*) FROM allowed WHERE id = 1": "CREATE OR REPLACE VIEW allowed AS SELECT id FROM users WHERE age >= 16",
    "SELECT count(*) FROM live WHERE tag = 5": "ALTER TABLE live RENAME TO old; ALTER TABLE staged RENAME TO live",
}


async def main():
    with shared_cluster("--memory-mib 256 --threads 1", 6) as c:
        conn, changed = await connect(c, 1), {}
        await conn.q("CREATE TABLE users (id int PRIMARY KEY, age int); INSERT INTO users VALUES (1, 17)")
        await conn.q("CREATE VIEW allowed AS SELECT id FROM users WHERE age >= 18; CREATE TABLE log (n int)")
        for table, tag in ("live", 4), ("staged", 5):
            await conn.q(f"CREATE TABLE {table} (id int PRIMARY KEY, tag int); CREATE INDEX ON {table} (tag)")
            await conn.q(f"INSERT INTO {table} VALUES (1, {tag})")
        for read, change in CASES.items():
            await conn.q(f"BEGIN ISOLATION LEVEL {LEVEL}")
            first = await conn.one(read)
            changing = asyncio.create_task(ask(c, 2, change))
            await asyncio.wait([changing], timeout=5)
            try:
                second = await conn.one(read)
                await conn.q(f"INSERT INTO log VALUES ({first}), ({second}); COMMIT")
                if first != second:
                    changed[read] = f"{first}, then {second}, committed"
            except PgError as error:
                assert error.code == "40001", error
                await conn.q("ROLLBACK")
            assert await changing == []
        return verdict("the same answer twice, or 40001", changed or "that", not changed)


sys.exit(asyncio.run(main()))
