"""CREATE TABLE AS over an outer join keeps a NOT NULL domain on a padded column. ADD PRIMARY KEY on another column
then fails for that domain, which PostgreSQL 18 does not test again. With CONTROL=1 the join pads no row."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def main(c):
    for statement in (
        "CREATE DOMAIN email AS text NOT NULL",
        "CREATE TABLE users (id int PRIMARY KEY, email email)",
        "CREATE TABLE orders (id int PRIMARY KEY, buyer int)",
        "INSERT INTO users VALUES (1, 'a@example.com')",
        f"INSERT INTO orders VALUES (1, 1), (2, {1 if CONTROL else 'NULL'})",
        "CREATE TABLE report AS SELECT o.id, email FROM orders o LEFT JOIN users u ON u.id = buyer",
    ):
        assert await ask(c, 1, statement) == []
    got = await ask(c, 1, "ALTER TABLE report ADD PRIMARY KEY (id)")
    return verdict([], got, got == [])


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(asyncio.wait_for(main(c), 120)))
