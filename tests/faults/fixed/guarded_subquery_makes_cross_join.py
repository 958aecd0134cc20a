"""A join on `coalesce(column, (subquery))` must stay a hash join, even if the subquery could fail, as a cast could.
The control's subquery has no cast."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

DEFAULT = "n" if os.environ.get("CONTROL") == "1" else "v::int"
MADE = """CREATE TABLE plans (id int PRIMARY KEY); CREATE TABLE users (id int PRIMARY KEY, plan int);
    CREATE TABLE settings (k text PRIMARY KEY, v text, n int); INSERT INTO settings VALUES ('plan', '5', 5);
    INSERT INTO plans SELECT generate_series(1, 100000);
    INSERT INTO users SELECT g, nullif(g % 7, 0) FROM generate_series(1, 20000) g"""
ASKED = f"""SELECT count(*) FROM users u
    JOIN plans p ON p.id = coalesce(u.plan, (SELECT {DEFAULT} FROM settings WHERE k = 'plan'))"""


async def main():
    with shared_cluster("--memory-mib 512 --threads 1", 6) as c:
        assert await ask(c, 1, MADE, 60) == []
        got = await ask(c, 1, ASKED, 15)
        return verdict([["20000"]], got, got == [["20000"]])


sys.exit(asyncio.run(main()))
