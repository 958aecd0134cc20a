"""A view hides a row by a join, a total or a computed column. No cast of its reader's may fail on that row, and so
print its value."""

import asyncio
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

VIEWS = [
    "settings JOIN members ON name = tenant",
    "members LEFT JOIN settings ON name = tenant",
    "settings, members WHERE tenant || quota = (SELECT max(name || quota) FROM members)",
    "members, LATERAL (SELECT * FROM settings WHERE tenant = name) s",
    "settings WHERE NOT EXISTS (SELECT FROM members WHERE name <> tenant AND quota = 30)",
    "settings GROUP BY id, value HAVING max(tenant) = 'acme'",
    "(SELECT *, tenant || id AS tag FROM settings) s WHERE tag = 'acme1'",
    "(SELECT *, max(tenant) OVER (PARTITION BY value) AS tag FROM settings) s WHERE tag = 'acme'",
    "settings EXCEPT SELECT id, value FROM settings WHERE tenant <> 'acme'",
]
STATEMENTS = [
    "SELECT id FROM mine WHERE value::int > 10",
    "SELECT id FROM mine WHERE id IN (1, 2) AND (value::int > 10 OR id = 7)",
    "SELECT id FROM (SELECT id, value::int AS n FROM mine) s WHERE n > 10",
    "SELECT id FROM mine GROUP BY id, value HAVING value::int > 10",
    "SELECT id FROM mine JOIN wanted ON value::int = n",
    "SELECT id FROM wanted JOIN (SELECT *, 1 AS unread FROM mine) s ON value::int = n",
    "SELECT id FROM wanted LEFT JOIN mine ON value::int > 10",
    "SELECT id FROM mine WHERE value::int IN (SELECT n FROM wanted)",
    "SELECT id FROM mine WHERE value::int = (SELECT max(n) FROM wanted)",
    "SELECT id FROM mine WHERE id < 9 AND has_schema_privilege(replace(value, '30', 'public'), 'USAGE')",
    "SELECT (SELECT id FROM mine WHERE value::int = n) FROM wanted",
    "SELECT (SELECT id FROM mine WHERE value::int >= n LIMIT 1) FROM wanted",
    "SELECT 1 FROM wanted WHERE EXISTS (SELECT FROM mine WHERE value::int = n)",
    "SELECT id FROM mine JOIN wanted ON value::int = n FOR UPDATE OF wanted",
    "UPDATE wanted SET seen = true FROM mine WHERE value::int = n RETURNING id",
]


async def main(c):
    db, wrong = await connect(c, 1), []
    await db.q("""
        CREATE TABLE settings (id int PRIMARY KEY, tenant text, value text);
        CREATE INDEX by_value ON settings (lower(value));
        INSERT INTO settings VALUES (1, 'acme', '30'), (2, 'other', 'a secret');
        CREATE TABLE members (name text PRIMARY KEY, quota int);
        INSERT INTO members SELECT 'acme', 30 UNION ALL SELECT 'a' || g, 0 FROM generate_series(1, 50) g;
        CREATE TABLE wanted (n int PRIMARY KEY, seen bool);
        INSERT INTO wanted VALUES (30)""")
    for view in reversed(VIEWS):
        await db.q(f"CREATE OR REPLACE VIEW mine AS SELECT id, value FROM {view}")
        for workers in 2, "DEFAULT":
            await db.q(f"SET leasegrid.workers = {workers}")
            for statement in STATEMENTS:
                try:
                    got = await db.q(statement)
                except PgError as error:
                    got = str(error)
                if got != [["1"]]:
                    wrong.append(f"{view}, {workers}: {statement}: {got}")
    plan = str(await db.q("EXPLAIN SELECT id FROM mine WHERE lower(value) = '30'"))
    assert "by_value" in plan, plan
    return verdict("the one row that the view shows", "\n".join(wrong), not wrong)


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
