"""A cast must not meet the rows that an earlier condition hides, however that learns whose rows they are."""

import asyncio
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

GUARDS = [
    "tenant = current_user",
    "tenant = session_user",
    "tenant = current_setting('app.tenant')",
    "tenant = (SELECT current_user)",
    "tenant = (SELECT name FROM members WHERE name = current_user)",
    "tenant IN (SELECT name FROM members)",
    "EXISTS (SELECT FROM members WHERE name = tenant)",
]
STATEMENTS = [
    "SELECT id FROM mine WHERE value::int > 10",
    "SELECT id FROM mine WHERE value::int = id + 29",
    "SELECT id FROM mine WHERE value::int > length(current_user)",
    "SELECT id FROM mine WHERE id IN (1, 2) AND value::int > 10",
    "SELECT id FROM mine GROUP BY id, value HAVING value::int > 10",
    "SELECT id FROM mine JOIN members ON value::int = quota",
    "SELECT id FROM members JOIN mine ON name = tenant WHERE value::int > 10",
    "SELECT id FROM (SELECT id, tenant, value::int AS n FROM settings) s WHERE {guard} AND n > 10",
    "SELECT id FROM settings WHERE {guard} AND value::int > 10 FOR UPDATE",
    "UPDATE settings SET value = value WHERE {guard} AND value::int > 10 RETURNING id",
]


async def main(c):
    db = await connect(c, 1)
    await db.q("""
        CREATE TABLE settings (id int PRIMARY KEY, tenant text, value text);
        INSERT INTO settings VALUES (1, current_user, '30'), (2, 'other', 'a secret');
        CREATE TABLE members (name text PRIMARY KEY, quota int);
        INSERT INTO members VALUES (current_user, 30);
        SELECT set_config('app.tenant', current_user, false)""")
    wrong = []
    for guard in GUARDS:
        await db.q(f"CREATE OR REPLACE VIEW mine AS SELECT * FROM settings WHERE {guard}")
        for workers in "DEFAULT", 2:
            await db.q(f"SET leasegrid.workers = {workers}")
            for statement in STATEMENTS:
                # There the cast is written beneath the subquery's join.
                if "AS n" in statement and "SELECT" in guard:
                    continue
                try:
                    got = await db.q(statement.format(guard=guard))
                except PgError as error:
                    got = str(error)
                if got != [["1"]]:
                    wrong.append(f"{guard}, {workers}: {statement}: {got}")
    return verdict("the one row of its own", "\n".join(wrong), not wrong)


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
