"""A filter on one table, `id = 3 OR id IN (SELECT ..)`, must be applied before that table is joined.
In the control the filter lists its values."""

import asyncio
import os
import sys
import time

from lib import ask, cluster, verdict

MADE = """CREATE TABLE shops (id int PRIMARY KEY, region int);
CREATE TABLE customers (id int PRIMARY KEY, region int);
INSERT INTO shops SELECT g, g % 5 FROM generate_series(1, 50000) g;
INSERT INTO customers SELECT g, g % 5 FROM generate_series(1, 100000) g; ANALYZE"""
LIST = "49999" if os.environ.get("CONTROL") == "1" else "SELECT max(id) - 1 FROM shops"
ASKED = f"""SELECT count(*) FROM customers c JOIN shops s ON s.region = c.region
WHERE s.id = 3 OR s.id IN ({LIST})"""


async def main():
    with cluster("--memory-mib 512 --threads 1", 6) as c:
        assert await ask(c, 1, MADE, 120) == []
        began = time.monotonic()
        got = await ask(c, 1, ASKED, 10)
        return verdict("40000 within 10 s", f"{got} after {time.monotonic() - began:.2f} s", got == [["40000"]])


sys.exit(asyncio.run(main()))
