"""A correlated average in a branch of CASE stays guarded, so the gateway answers it for all rows. That takes many times
as long as the same subquery outside a branch. The control's branch has only the maximum, which cannot fail."""

import asyncio
import os
import sys
import time

from lib import ask, cluster, verdict

MADE = """CREATE TABLE orders (id int PRIMARY KEY, customer int, total int);
INSERT INTO orders SELECT g, g % 100000, g % 977 FROM generate_series(1, 1000000) g"""
AGGREGATE = "max" if os.environ.get("CONTROL") else "avg"
IS_LARGE = f"total >= (SELECT {AGGREGATE}(total) FROM orders WHERE customer = o.customer)"


async def best_of_three(c, condition):
    """Its seconds and its answer."""
    runs = []
    for _ in range(3):
        began = time.monotonic()
        [[count]] = await ask(c, 1, f"SELECT count(*) FROM orders o WHERE {condition}", 120)
        runs.append((time.monotonic() - began, count))
    return min(runs)


async def main():
    with cluster("--memory-mib 1024 --threads 1 --split-kib 4096", 6) as c:
        assert await ask(c, 1, MADE, 120) == []
        plain, expected = await best_of_three(c, IS_LARGE)
        guarded, count = await best_of_three(c, f"CASE WHEN total >= 0 THEN {IS_LARGE} END")
        assert count == expected
        return verdict(f"under three times {plain:.2f} s", f"{guarded:.2f} s", guarded < 3 * plain)


sys.exit(asyncio.run(main()))
