"""A migration adds a column, and in the same transaction fills a first batch, which it picks with LIMIT and
FOR UPDATE SKIP LOCKED. That fails with an internal error, and the migration is rolled back. No other session is involved.

With CONTROL=1 the new column is committed first."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        await ask(c, 1, "CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders SELECT generate_series(1, 50)")
        got = await ask(
            c,
            1,
            f"""
            BEGIN;
            ALTER TABLE orders ADD region int;
            {"COMMIT; BEGIN;" if CONTROL else ""}
            UPDATE orders SET region = 7
            WHERE id IN (SELECT id FROM orders WHERE region IS NULL ORDER BY id LIMIT 3 FOR UPDATE SKIP LOCKED);
            COMMIT;
            SELECT id FROM orders WHERE region = 7 ORDER BY id""",
        )
        expected = [["1"], ["2"], ["3"]]
        return verdict(expected, got, got == expected)


sys.exit(asyncio.run(main()))
