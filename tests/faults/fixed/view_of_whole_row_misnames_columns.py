"""A view shows a table's rows by to_jsonb(t). A column that is added later appears under the key unused_1 if another
of the view's tables has gained one of that name, and a renamed column keeps its old key. In the control the view is
made after those changes."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
MADE = """CREATE TABLE customers (id int PRIMARY KEY); CREATE TABLE orders (id int PRIMARY KEY, kg int);
INSERT INTO customers VALUES (1); INSERT INTO orders VALUES (1, 5)"""
VIEW = "CREATE VIEW v AS SELECT to_jsonb(o) AS body FROM customers c JOIN orders o ON o.id = c.id"
CHANGES = """ALTER TABLE customers ADD tenant int DEFAULT 7; ALTER TABLE orders ADD tenant int DEFAULT 7;
ALTER TABLE orders RENAME kg TO mass"""
EXPECTED = [['{"id": 1, "mass": 5, "tenant": 7}']]


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        for sql in [MADE, CHANGES, VIEW] if CONTROL else [MADE, VIEW, CHANGES]:
            assert await ask(c, 1, sql) == []
        got = await ask(c, 2, "TABLE v")
        return verdict(f"{EXPECTED}, as in PostgreSQL 18", got, got == EXPECTED)


sys.exit(asyncio.run(main()))
