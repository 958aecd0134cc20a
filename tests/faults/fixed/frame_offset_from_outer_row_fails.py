"""A moving sum can take its width from the outer row. The control has a constant width."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

MADE = """
CREATE TABLE items (id int PRIMARY KEY, days int);
INSERT INTO items SELECT g, 2 FROM generate_series(1, 20) g;
CREATE TABLE sales (id int PRIMARY KEY, item int, day int, qty int);
INSERT INTO sales SELECT g, g % 20 + 1, g / 20, 1 FROM generate_series(0, 199) g
"""
MOVING = """SELECT sum((SELECT max(s) FROM (SELECT sum(qty) OVER (ORDER BY day {} BETWEEN {} PRECEDING AND CURRENT ROW) s
    FROM sales WHERE item = items.id) moving)) FROM items"""
QUERIES = [MOVING.format(unit, "items.days") for unit in ("ROWS", "RANGE", "GROUPS")]
CONTROLS = [MOVING.format(unit, 2) for unit in ("ROWS", "RANGE", "GROUPS")]
EXPECTED = [[["60"]]] * 3


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        assert await ask(c, 1, MADE) == []
        got = [await ask(c, 1, own) for own in (CONTROLS if os.environ.get("CONTROL") == "1" else QUERIES)]
        return verdict(f"{EXPECTED}, as in PostgreSQL 18", got, got == EXPECTED)


sys.exit(asyncio.run(main()))
