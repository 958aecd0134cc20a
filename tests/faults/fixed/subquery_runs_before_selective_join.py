"""A correlated subquery behind `OR` or `COALESCE`, in a condition that reads both tables of a join, must run only for the
ten rows that the join gives, not for the whole table. In the control the subquery stands in no branch."""

import asyncio
import os
import sys
import time

from lib import ask, cluster, verdict

MADE = """CREATE TABLE customers (id int PRIMARY KEY, name text, vip bool);
CREATE TABLE orders (id int PRIMARY KEY, customer int, amount int);
INSERT INTO customers SELECT g, 'n' || g, false FROM generate_series(1, 10000) g;
INSERT INTO orders SELECT g, g % 10000, g % 997 FROM generate_series(1, 100000) g; ANALYZE"""
TEST = "o.amount < (SELECT avg(amount) FROM orders earlier WHERE earlier.id < o.id)"
TEST = f"c.vip <> ({TEST})" if os.environ.get("CONTROL") == "1" else f"(c.vip OR {TEST})"
ASKED = f"SELECT count(*) FROM orders o JOIN customers c ON c.id = o.customer WHERE c.name = 'n5' AND {TEST}"


async def main():
    with cluster("--memory-mib 512 --threads 1", 6) as c:
        assert await ask(c, 1, MADE, 120) == []
        began = time.monotonic()
        got = await ask(c, 1, ASKED, 20)
        return verdict("9 within 20 s", f"{got} after {time.monotonic() - began:.2f} s", got == [["9"]])


sys.exit(asyncio.run(main()))
